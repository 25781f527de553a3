# A refused save of one row of a long list committed when it was sent again

**Found by** a tester of the check of stale reads.

**How it showed.** A client read 700 stale rows, saved one, and got `40001`. It read another table and sent the same write, which put the stale value back, 3 times of 3. With 100 rows it was refused.

**Cause.** A resent write was known by its setting a column of which stale values had been noted. Beyond 512 values a column's are dropped, and that looked as if it had none.

**Fix.** For one answer of many rows, a write to any column that changed counts as resent, for the usual 10 s or until those rows are read again. A session's summary of older reads is left as it was, since [a long retry](bug-busy-reads-were-slow.md) must get past it.

**Cost.** A blind write of such a row and column is refused for 10 s, and not just once.

**Test.** `LostUpdatesTest.aRefusedSaveFromALongListIsNotFreedByAReadOfSomethingElse`.
