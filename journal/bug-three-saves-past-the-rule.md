# A repeated poll, a save through a partition and an upsert can undo a commit (open)

**Found by** a tester of stale saves.

**The poll.** It shows a job stale, having missed a migration or over 1,000 rows. The same poll then no longer shows the job, and a save of it commits. Such a mark names no rows, so `Misses` lets any repeat end it. If it outlived the repeat, each write to that table would fail for 10 s after a migration, and a retry would not help an insert. Keeping it only against updates by key, and only for a read that chose by other columns than the key, is untried. The test is `StaleRowLifetimeTest.norDoesOneThatHadMissedThousandsOfRows`.

**The partition.** Another connection's update is held against the reads of the table that it names. A site's catalog has a partition's name but not its root, so an update that names the partition finds no reads. The fix is for the catalog to carry the root, and for `UpdateOutline` to follow it as it does a view. The reader's own connection is refused, since the probe counts partitions. The test is `StaleSavesInPoolsTest.anotherConnectionIsRefusedThoughItNamesThePartition`.

**The upsert.** A read by key shows no row, having missed its insert, and another connection then upserts that key. `Misses` shares only the marks of updated rows. A fix has to keep those of inserted rows apart and hold them only against upserts, since a pool often updates a row just after inserting it. It must also remember a connection's own inserts, or a watcher's read would turn them against it. An upsert after a missed deletion replaces no value, so the rule does not cover it. The test is `StaleSavesInPoolsTest.anUpsertOnAnotherConnectionDoesNotReplaceARowThatTheReadLacked`.
