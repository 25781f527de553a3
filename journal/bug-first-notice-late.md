# A healthy neighbour missed the first write through a cache

**Found by** a tester who checked a record of requests.

**How it showed.** With the log 0.3 s late, a read at the other cache missed the first write after a start, in 6 of 6 restarts. It missed no later one.

**Cause.** The connection for notices was dialled at the first notice. With TLS that takes longer than the 10 ms for which a write waits.

**Fix.** A cache greets its neighbours twice a second, as one that forwards requests already did on its own thread.

**Cost.** In a site of 150, each cache sends 300 small messages a second, answers as many, and keeps these connections even if nobody writes.

**Test.** `SharedTokensTest.aConnectionToEachNeighbourIsOpenedBeforeTheFirstWrite`.
