# Reading the titles of wide rows halted the neighbouring cache

**Found by** a tester of the caches.

**How it showed.** In a site that divides its rows, one read of 1,000 titles from rows of 200 KB made the other cache
halt with "a message of 85818734 bytes is too large".

**Cause.** A request for rows divides its allowance among up to 1,000 ranges, but each range gets at least one whole
page. Nothing bounded their sum. The network throws at a message over 80 MB, and any exception on that thread halts the node.

**Fix.** `ReplyRoom` ends a reply once it has 4 MB from memory, or as much from the disk. The asker treats the ranges
that are left out as not held, and the read goes home. The refreshing of holes uses the same request. For every other
kind of request, `Neighbours` now answers `54000` where a request or a reply would not fit in a message. Home already did.

A reply about the indexes in use had every layout that the asker lacked. Past 80 MB it would have been built and refused
each second, so it now has 4 MB of them at most. That one was only read in the code.

**Cost.** A read that needs over 4 MB of a neighbour's pages goes to a second holder, or home.

**Tests.** `LongKeysAndRowsTest.aNeighbourGetsOnlySoManyWideRowsAtOnce`, `NeighboursTest` and `PlanGossipTest`.
