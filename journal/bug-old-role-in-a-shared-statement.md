# A new session's `regrole` literal meant the role that had had the name before

**Found by** the developer of [the fix for other such literals](bug-statement-of-a-dead-session.md), and again by its tester.

**How it showed.** One role was renamed, and another took its name. A new session that prepared `'name'::regrole` got the first one's id.

**Cause.** Sessions share prepared statements while the catalog stays the same, and roles were no part of that.

**Fix.** Each look hashes the roles' names with their ids, and a statement is shared only under the same hash. It stays out of the graph's hash, or each `CREATE ROLE` would make every open transaction suspect. Searching the text for `regrole` would miss a literal that a column or an argument gives that type.

**Cost.** Each look reads `pg_roles`. We did not time it.

**Test.** A new case of `CleanConnectionsTest.aNewSessionRunsNoStatementFromBeforeAMigration` failed before.
