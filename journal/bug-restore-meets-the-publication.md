# `pg_restore --clean` failed while home ran

**Found by** a tester of the operator's tools.

**How it showed.** The restore exited with `publication "tidemark" already exists`. With `--exit-on-error` it stopped there,
before any of its grants.

**Cause.** A dump has the publication. The restore drops it at its start and makes it near its end, and home made it again
within a second.

**Fix.** While a session named `pg_restore` is connected to the database, and for 2 s after, home only unpublishes. Every role
may see the names of other sessions. I looked for a rule that needs no name. Waiting until the catalog is quiet fails, since
it is quiet while the rows are loaded. Waiting for the session that dropped the publication fails, since nothing says which
that was, and a parallel restore reconnects. A dump that `psql` runs cannot be told from a person's session, which may stay
for days, so for that the manual says `--no-publications`.

**Cost.** A table that is made during a restore is passed through until the restore ends.

**Test.** `HousekeepingTest.aRestoreMayMakeThePublicationItself`, which got that error before.

**A restore through Tidemark then stopped all publishing for a minute,** as a tester of the fixes found, since the pool's idle connection keeps the
name. A session that has been idle for 5 s no longer counts, and the test now leaves its connection open. PostgreSQL hides the state of another
role's session, so [the pool now tells](bug-restore-held-the-mirror-back.md).
