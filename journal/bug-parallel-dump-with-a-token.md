# A parallel `pg_dump` with a token got `40001`

**Found by** a tester of [the fix for snapshots that the site did not know of](bug-snapshot-taken-unseen.md), which had caused it.

**Cause.** Each worker imports the leader's snapshot. The site took an imported snapshot to be of any age, so no token was sure to be covered.

**Fix.** A cache remembers the last 1,024 snapshots that its sessions have exported, each with what it knew before that transaction could take one. An import of such a name starts from there. The export has to be a plain
`SELECT pg_export_snapshot()`, so that no client can vouch for another's snapshot by selecting its name.

**What is left.** A snapshot that was exported through another cache, or on a direct connection, still fails every token (`PassedTokensTest.aSnapshotThatWasExportedElsewhereTakesATokenThatIsOlderThanItself`, which is expected to fail). So does a bare WAL position, which
each worker hands in later than the export. Home could remember the exports of all caches, but it knows only what was sealed before them, and a dump's token is usually that of a write which was just made.

**Tests.** `FrameworksTest.aParallelDumpMayHaveAToken` and `PassedTokensTest.anImportedSnapshotTakesATokenThatIsOlderThanItself`. `anImportedSnapshotFailsALaterToken` shows that a later token still fails.
