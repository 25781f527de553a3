# Nodes kept every stream that they had read

**Found by** the caches' engineer, in a histogram of a cache's heap after slow readers had come and gone.

**How it showed.** A far cache held 55,000 QUIC streams after 14 s of results of 800 KB, and 70,000 some minutes later. With their pipelines they took about 50 MB, and no budget counted them.
Every message that a client waits for and that is too long for a datagram ends a stream, at home too. So any node whose link stayed up would run out of heap in the end.

**Cause.** Netty closes a stream once both directions have ended. For a stream that the peer has opened in one direction only, it waits for the receiver to close it, and we never did.

**Fix.** The reader closes a stream when it has read the end. After 1,000 reads with long arrays, which had added 5,000 streams before, a cache held 6.

**Cost.** We measured none.

**Test.** `BetweenSitesTest.aStreamThatHasBeenReadIsLetGo`. Without the fix, all 600 of its streams were kept.
