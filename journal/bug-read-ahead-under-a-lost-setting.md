# A pipelined read was answered for a tenant whose SET had been rolled back

**Found by** a tester of sessions.

**How it showed.** A session of tenant a sent `SET app.tenant = 'b'` and a read of a cold table in one group, and a read
under row-level security in the next. The first group timed out, which undid the `SET`. The second read gave tenant b's row.

**Cause.** While a group waits for rows, the groups behind it are run ahead, so that their fetches overlap. They run under the state
that the waiting group *would* leave. Each fetch stays on its message, and is used in its turn if its verdict, token and staleness still do. The verdict
stands for the role and for PostgreSQL's own settings, but custom settings are left out of it on purpose, so that tenants share plans. They travel
as extra arguments of the call, and nobody compared those.

**Fix.** A fetch is used only if its arguments are the same bytes as those that the read has in its turn. That covers whatever else may
come to travel in them. We considered dropping every early fetch when a group fails. That would mend this case, but rests on a list of the ways in which the
guess can be wrong, and the comparison does not. Kept answers are looked up afresh in each run, under all settings, and did not have the fault.

**Cost.** One comparison of short arrays, for a read that has already had to wait.

**Test.** `TenantsTest.aReadAheadIsNotAnsweredForATenantWhoseSetWasRolledBack`, which got tenant b's row before the fix.
