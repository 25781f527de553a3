# A read of another table freed a batch's refused save

**Found by** a tester of [the fix for batches](bug-batch-that-read-something-else.md).

**How it showed.** A job read 2 MB stale, got `40001`, read another table and sent the same save, which undid a commit. With an enum, a `char` or a `numeric` in the key, so did a save of another row.

**Cause.** No stale value of such an answer is known. The site took any read after the refusal for a retry's.

**Fix.** Only a read of that table counts as one, for a write that the site can read and that is no plain insert.

**Cost.** After such a read, a blind write whose retry reads only other tables fails for 10 s. So does one whose retry PostgreSQL answers through a view or a function.

**Open.** The save passes after 10 s, after a read of any other row of the table, or after 64 reads of anything. The sum of over 64 stale reads keeps the old rule, since every busy connection has one and blind writes would fail far more often.

**Tests.** In `LostUpdatesTest`, `aReadOfSomethingElseDoesNotFreeTheSameSaveEither` and `norAnotherIfThousandsOfRowsHadChanged`. `norDoesAReadOfAnotherRowThen` and `norDoesThatFreeTheSameSave` show what is open.
