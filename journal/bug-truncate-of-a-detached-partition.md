# A `TRUNCATE` of a detached partition removed a stale row

**Found by** a tester of stale saves.

**How it showed.** A connection read a row stale through its table, and another detached its partition. A `TRUNCATE` of that partition then committed, though an `UPDATE` or a `DELETE` got `40001`.

**Cause.** The probe counts only a table's present partitions. It learns of [a write to a former one](bug-save-to-a-detached-partition.md) from the transaction's `RowExclusiveLock`, which a `TRUNCATE` does not take.

**Fix.** The probe reads all the transaction's locks on such a partition. A `TRUNCATE` or a rewrite holds an `AccessExclusiveLock`, and also the `ShareLock` under which it builds the indexes. The first alone would blame a `LOCK` or a `DETACH` for each later write of its transaction. Counting every former partition as a table would be exact, but would double the counters of each partitioned table.

**Cost.** A transaction that both alters and indexes such a partition is refused needlessly.

**Tests.** `StaleSavesBesideMigrationsTest.aRowStaysStaleInAPartitionThatIsDetachedUnknownToTheSite` lost the row before. `aLockOnADetachedPartitionIsNoWriteToIt` guards the other side.
