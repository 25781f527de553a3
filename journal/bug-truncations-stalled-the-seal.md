# Truncating many tables stalled every other

**Found by** a tester who truncated 60 tables, and at once began a transaction that locked them again, as a loader or a test suite does.

**How it showed.** For 6 s nothing was sealed, and 84 of 172 reads of an untouched table fell back to PostgreSQL. In 0.2.0 none of 379 did.

**Cause.** Since [a new file needs evidence](bug-rows-that-change-unseen.md), a seal asks about each truncated table but the transaction's first. Each question waited 100 ms for its lock, and nothing bounded their sum.

**Fix.** A seal's questions share an allowance of 500 ms. Once it is spent, the other tables are compared instead. Giving up at the first lock would have been as simple, but would not have bounded a thousand questions that meet no lock.
Afterwards no read left the site, with 60 tables or with 1,000.

**What it still costs.** A table that is truncated after another, and written at once by more than a few inserts of the same transaction, is compared. For small tables that sent 2 to 15 reads home. The manual had said that a truncation costs nothing.

**Test.** `PlainTablesTest.aSealDoesNotWaitForTheLockOfEachTruncatedTable` counts the locks that are waited for. Before, those were all 20.
