# The self-check and `verify` never read a secondary index

**Found by** a tester of the mirror.

**How it showed.** [A stale entry](bug-writer-open-across-a-repair.md) in an index gave a row that PostgreSQL did not have. `postgres verify` said that the mirror equalled PostgreSQL, and the entry stayed.

**Cause.** A comparison looked only at the primary index, on the reasoning that the others are written from it.

**Fix.** The comparison of a served table ends with an `IndexAudit`. It walks every index, and checks that each row of the primary one is in all the others, and that each entry of those is
the primary's row under the right key. A batch changes all indexes at once, so each step can use the newest durable view, and needs no window. A table that fails is copied again, since
the log can only name an entry through its row, and the sites hold the stray one too.

Any mirror that an earlier release wrote may have such entries, or the wrong rows of the bugs beside this one. So the stored form's version is raised, and every table is copied again after the upgrade.

**Cost.** A round of the self-check, and `verify`, do two more look-ups at home for each entry of a secondary index. PostgreSQL does no more. After the upgrade each table is passed through until it has been copied.

**Tests.** `WrongRowsTest.aVerificationFindsWhatIsWrongOnlyInASecondaryIndex`, with an extra entry and a missing one, and `tablesThatWereStoredInTheSecondFormAreCopiedAgain`. Both failed before.
