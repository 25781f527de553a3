# A retry that read and wrote in one pipeline kept failing

**Found by** a tester of the latest fixes.

**How it showed.** After a stale read, `SELECT`, `UPDATE` and one `Sync` got `40001` for 10 s, and for 60 s if the write set the old value. It had failed only once before.

**Cause.** Our own fix for a refusal that its client never heard. It put off the note of a refusal until the error arrived, and took the number of the last read only then. The refused group's own read so counted as one from before the refusal.

**Fix.** The number is taken when the group is refused.

**Test.** `LostUpdatesTest.aRetryThatReadsAndWritesInOnePipelinePasses`.
