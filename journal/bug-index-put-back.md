# A TRUNCATE under a join halted a cache

**Found by** a tester of the caches.

**How it showed.** With a slow join running while one of its tables was truncated a few times a second, the cache halted
with a `NullPointerException` in `HoldingPlan.update`, after 4 to 147 truncates.

**Cause.** That method removes the indexes which the catalog has lost, and then required each one left to be in the
catalog. A read that still runs under the earlier catalog makes an empty entry for any index that it scans, and could do
so in between.

**Fix.** Such an entry is passed over, and goes at the next update. It can have no rows, since nothing fetches any for
an index that has no plan.

**Cost.** None.

**Test.** `HeavyRequestsTest.aReadMayAskForAnIndexThatHasJustGone`.
