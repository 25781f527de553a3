# Writes failed after a standby had given only a query's first row

**Found by** a tester of the clients, with asyncpg's `fetchrow()`.

**How it showed.** After such a read on a standby, an update of that table got `40001` though nobody else wrote. If all the query's rows came to over 1 MB, the connection's writes got `53000` for good.

**Cause.** The driver limits the rows in its Execute message, and the second look at the read left that limit out. So it found more rows, or too many to compare.

**Fix.** The second look has the same limit.

**Cost.** None.

**Test.** `StandbyWritersTest.norAreTheRowsThatItHasNotFetched`.
