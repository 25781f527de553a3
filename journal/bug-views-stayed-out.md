# One locked table took every view out of the sites until the next migration

**Found by** a tester of the mirror.

**How it showed.** A job held a table's lock for 2 s, while a column was added to another. Every view, and every table with a policy, was passed through from then on.

**Cause.** PostgreSQL locks a view's tables to print it. All texts were read in one statement, so one timeout lost them all, and only a change of the catalog led to another reading.

**Fix.** The statement leaves out the views and policies that depend on a locked relation. While any text is missing, the catalog is read again every second, or less often if readings are slow.

**Cost.** That reading, and one more heartbeat, for as long as the lock lasts.

**Test.** `OutagesTest.aLockedTableTakesOutOnlyItsOwnViewsUntilItIsFree`, which failed before.
