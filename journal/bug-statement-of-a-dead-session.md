# New sessions ran a statement that was parsed before a migration

**Found by** a tester of the clients, with no fault.

**How it showed.** An application stopped, a migration renamed two labels of an enum, and the application started again. Of 40 confirmed writes of `SET state = 'pending'`, 36 stored `draft`. After a collation was made anew, queries kept the old order, and after a text search configuration they failed with `XX000`. It lasted until some other migration.

**Cause.** A connection of the pool shares parsed statements among sessions until the gateway's graph of the catalog changes. That graph watches what can run code, and labels, collations and configurations run none. But parsing turns their names into ids, and PostgreSQL does not parse again when such a name passes to another object. A direct session ends, and takes its statements with it.

**Fix.** The graph's hash now covers enums and their labels, range types, collations, and text search configurations and dictionaries.

With that, one of the five new cases still failed now and then. The gateway looks at the catalog after a transaction, so the first one after a migration went by the look before. A statement is now shared only if the last look is under 1.5 s old and covers the session's token. Otherwise it is parsed anew.

**Cost.** Each look reads five more small catalogs. On a quiet gateway more statements are parsed again.

**Not covered.** A literal of a type such as `regrole` is fixed by parsing too, and roles were [added later](bug-old-role-in-a-shared-statement.md).

**Test.** `CleanConnectionsTest.aNewSessionRunsNoStatementFromBeforeAMigration`. All five cases failed before.
