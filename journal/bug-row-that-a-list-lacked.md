# A write replaced a new row that a stale list had lacked

**Found by** the simulator, in 2 of about 2,000 seeds of `simulate --postgres`. The suite runs too few seeds to meet it.

**How it showed.** A session reads a whole table in the site, just after another's insert has been confirmed, and the list lacks that row. It then updates that very row by its key, or calls a function that does, and the write commits. An application that fills in a default for a row which it takes to be missing would replace the confirmed values. A test on a real cluster shows both forms every time.

**Cause.** Two exemptions, which were made to spare needless errors. A read outside the transaction did not forbid a write by key to a row that it had not shown, nor any function if it had only missed new rows. Neither is a proof that the write took nothing from the read.

**Fix.** Both are deleted. A write by key to another row still passes, since the second look or the log shows that the missed commit did not touch it.

**Cost.** A function that may write a table now gets `40001` after its connection has read a list that missed a new row there, until that is read again. No test of needless errors failed for it, but a tester then showed more: computed SQL on any table fails likewise, and a claim by `FOR UPDATE SKIP LOCKED` fails once. We kept the fix, since the old bug lost commits.

**Test.** `LostUpdatesTest.itHoldsForARowThatAListHasLacked`, whose two cases committed before.
