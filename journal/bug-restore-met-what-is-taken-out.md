# `pg_restore --clean` failed while anything was taken out

**Found by** a tester of the operator's tools.

**How it showed.** The restore stopped at `publication "tidemark_taken_out" already exists`, before any of its grants.

**Cause.** Home [keeps out of a restore's way](bug-restore-meets-the-publication.md), but the newer publication that holds the orders was made again without asking.

**Fix.** It waits by the same rule.

**Cost.** An order that is given during a restore is in force at once, but is noted in PostgreSQL only afterwards.

**Test.** `HousekeepingTest.aRestoreMayMakeThePublicationThatSaysWhatIsTakenOut` got that error before.
