# A home node that restarted while it could not seal refused everything

**Found by** a tester of histories.

**How it showed.** The synchronous standby was down, or home's role had lost `REPLICATION`, and statements were passed through as promised. After a restart of the lone home node, all got `53000`, "still starting", until the fault ended.

**Cause.** A replica shows its catalog from the first batch that it applies, and the pool needs that catalog for its tokens. A mirror that had tables sent no batch before its first seal.

**Fix.** Each tenure begins with a batch that closes no timestamp. It proves nothing, so no site answers from the rows. If the stored tables are in an earlier release's form, it begins by taking away their names instead.

**Cost.** None.

**Test.** `OutagesTest.aHomeThatCannotSealStartsAllTheSameAndProvesNothing`, which failed before.
