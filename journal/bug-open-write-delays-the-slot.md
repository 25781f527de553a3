# A long open write keeps the mirror from making its slot

**Found by** the engineer who ran [real applications](real-applications.md). It is PostgreSQL's rule, and has no fix.

**How it showed on one machine.** A transaction that had written stayed open while a new cluster started. For 15 s all 1,554 reads went to PostgreSQL, and none of them, nor of 318 writes, failed. `status` said that the slot
waits for open transactions. Reads were local 1.4 s after the commit.

**Cause.** A logical slot needs a point at which it has seen the start of every transaction that is running, in any database. Ending the user's transaction is not ours to do.

**What was tried,** on 18, with a write open in another database. The SQL function waited as the replication command does, and so did a temporary slot and a two-phase one. A physical slot from before the write could not be copied
as a logical one. A slot that `setup` made ahead of time would only move the wait, and hold WAL until home runs. Without a slot there is no stream, so no table can be proved fresh.

**Test.** `InstallationTest.anOpenWriteInAnotherDatabaseDelaysNoStart` is expected to fail.
