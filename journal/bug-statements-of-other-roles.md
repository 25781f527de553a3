# Every role saw every other role's statements

**Found by** the review of the manual, which admitted it.

**How it showed.** Any role could read all shapes in `tidemark.queries`. They have no values, but they show what other tenants do and how often, which `pg_stat_statements` hides.

**Cause.** Figures are kept by shape alone, since they were made for an operator.

**Fix.** Each shape notes the roles whose sessions have sent it, and the view leaves out the rest. Superusers and members of `pg_read_all_stats` see all, as in PostgreSQL. The short way for repeated calls notes nothing, since a session of that role has gone the long way first.

We did not keep figures for each role and shape. With a role for each tenant, the same few shapes would crowd out all others. So a role that has sent a shape still sees its calls by all roles, and a shape notes only 16 roles. In the built-in database every user may read everything, so nothing is hidden there.

**Cost.** An operator's role needs `pg_monitor` or `pg_read_all_stats`.

**Test.** `TenantsTest.aRoleSeesOnlyItsOwnStatementsUnlessItMayReadAllStatistics`.
