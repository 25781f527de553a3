# A read at a neighbouring cache missed a write that was just confirmed

It was [measured](imprints.md#the-sites-other-nodes) when the notices were built: a client that read at the other cache at once missed 7 to 18 of 500 writes. Reading the code showed a second way: a cache dropped the notices of a role that had
no session there yet.

**Cause.** The reply left once the notices were in the sockets, and could overtake them.

**Fix.** Neighbours answer each notice, and the reply waits for that. It waits 10 ms at most, and not for a neighbour whose last answer was late, so a stalled cache holds up one moment's writes and no more. No cache of another site is ever asked.

**What is left.** A cache that is late, cut off from its neighbours or not yet known to them can still miss the write, within the 2 s bound. To close that, either the write would have to wait for that cache, or the cache would need a lease from each
neighbour and refuse reads without it. Only a token is exact.

**Whether a write may wait at all.** The promise used to say that a confirmation never waits for any cache. Two promises meet here: that one, and that a client who has seen a write never gets an older result. The reason
for the first is a slow or unreachable distant cache, and no such cache is asked. So we kept the wait, with its bound of 10 ms, and gave up the wider words. Taking it out would bring back the 7 to 18 misses in 500.

**Cost.** A write takes a round trip inside the site longer, to the slowest neighbour, and there are twice as many of these messages. The protocol between nodes has changed.

**Test.** `SharedTokensTest`.
