# A cache that was stalled, cut off or joining missed its neighbour's write

**Found by** the developers, who had written it into the manual as a limit.

**How it showed.** The application wrote through one cache, or by a forwarded request. For up to 2 s, another cache of the site answered a read without a token from before the write.

**Cause.** The writer gave up on a neighbour after 10 or 20 ms, and told none that it did not know. The neighbour could not tell silence from a lack of writes.

**Fix.** A read needs [a lease from each neighbour](leases-between-neighbours.md), or else a proof from after it came. That entry has the cost, and the case that is left.

**Tests.** `SharedWritesTest.aNodeThatIsCutOffFromItsNeighbourShowsTheWriteOrNothing` runs real nodes. `SharedTokensTest` has a lost notice, a joiner, a leaver and a late neighbour, and `HoldTest.aCacheThatIsCutOffFromItsNeighboursShowsTheWriteOrNothing` a forwarded write.
