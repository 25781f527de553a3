# Queued writes got `08006` after 5 s, with no fault

**Found by** a tester who [checked the promises under faults](promises-under-faults.md), on heavily overloaded cores.

**How it showed.** In a burst, 29 of 151 writes that were waiting their turn for a connection got `08006` after about 5 s.

**Cause.** A site ends a stream that has waited 4 to 5.2 s if its gateway has been silent for 1.2 s, or has not answered a ping that called the stream overdue. A cache whose own thread had stalled judged that as it woke, before it had sent that ping or read the answers in its socket.
That fits the times and the logs of the failing run. It was reproduced by pausing the cache, and not by starving its cores.

**Fix.** A cache that finds 400 ms between two of its ticks gives each gateway a round trip and 400 ms before it judges a deadline. It does so once for each silence.

**Cost.** After a stall of the cache itself, the error for a home that really is lost comes that much later.

**What is left.** A gateway that stalls has [an entry of its own](bug-queued-writes-and-a-stalled-gateway.md). And home stops a statement that is already running if its cache falls silent at that moment, since it cannot tell that from a cut.

**Test.** `TunnelTest.aSiteDoesNotTakeAStallOfItsOwnForHomesSilence` failed before.
