# A leader whose disk failed its reads kept the lead

**Found by** a tester of the operator's tools, with a library that made reads of the leader's folder fail with `EIO`.

**How it showed.** Three quarters of the updates failed with `XX000` for all 25 s, beside two good replicas. The leader stayed ready, and `status` showed no problem.

**Cause.** [The fix for damaged rows](bug-damaged-leader.md) noted only failed checksums, and RocksDB reports an unreadable sector as another kind of error.

**Fix.** A read that the disk fails counts as damage too, for 30 s. It is not kept for good, or one brief error of a shared volume would leave every replica unready until it was restarted.

**Cost.** After a single such error, a built-in replica is not ready for 30 s. A mirror throws its copy away and gets another.

**Test.** `DamagedFilesTest.aReadThatTheDiskFailsCountsAsDamage` failed before. With the fix, no statement failed in one run of the tester's case for each kind of database.
