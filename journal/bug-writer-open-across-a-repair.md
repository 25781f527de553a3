# A transaction that was open across a repair left a value that was never committed

**Found by** a tester of the mirror.

**How it showed.** A worker set a job to `running`, and later to `done`, in one transaction. In between, somebody's bulk load had the table given up, and it was
published again before the commit. The sites then served `running`. A write that was open while an enum's label was renamed brought the old label back in the same way.
If the table was being copied, the stale entry stayed in a secondary index for good. Our own test found more than the tester had: a row that the transaction inserted and then deleted was served too.

**Cause.** PostgreSQL decides for each change whether it is published, so the stream had only a part of the transaction. Home waited for it to end, but not for its commit to be sealed.
A comparison lets the stream win for any key that it touches in a window, so the partial commit overruled the right row. A copy applied the stream from its very start, and
then stored the right row over the wrong one by a path that assumes there is none, and removes no index entries.

**Fix.** Once the earlier writers have ended, a copy waits for a seal, and ignores the stream until then. All that it ignores is visible to its snapshots. A repair waits for two seals.
One would nearly do, but a seal can be durable, and its waiters awake, before the sealing thread has cleared the keys that it touched.

**Cost.** One more seal for each copy, and two for each repair: some milliseconds.

**Tests.** In `WrongRowsTest`: `aRepairOverrulesATransactionOfWhichTheStreamHasOnlyAPart`, `aCopyKeepsNothingOfSuchATransaction` and `aLabelThatIsRenamedUnderAnOpenWriteIsNotServed`.
They hold the sealer while the transaction commits, so they need no luck, and all failed before.
