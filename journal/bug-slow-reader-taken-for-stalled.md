# A slow but steady reader was cut off as a stalled one

**Found by** a tester of forwarding.

**How it showed.** At 4 to 16 KB a second, a download was reset and an upload got 502 after a minute.

**Cause.** Progress shows only when a write ends, and Linux wakes a writer only once a third of its send buffer is free. That buffer grows to 4 MB.

**Fix.** The sockets to clients and to the application ask for 64 KB. Both peers are in the node's own site, where that is enough.

**Cost.** One body moves at most about 128 KB for each round trip to the balancer or the application. That was not measured.

**Test.** `SocketsTest.theKernelHoldsLittleForAReaderThatIsSlow`.
