# A hidden catalog kept roles out, or made their writes look lost

**Found by** a tester of clients.

**How it showed.** With `pg_proc` or `pg_database` withdrawn from `PUBLIC`, no ordinary role could log in. With `pg_locks` or `pg_depend` withdrawn, a committed write beside an advisory lock or a temporary table got `08007`.

**Cause.** The pool reads a session's state as that session's role, and took a failure for a lost connection.

**Fix.** The login's query now asks functions for what it took from the first two. If a role may not read what its connection holds, the connection is taken to hold everything.

**Cost.** Such a session is pinned for good, and its reads are passed through.

**Still open.** A role that may not read `pg_settings`, `pg_db_role_setting` or `pg_extension` is refused at login, with PostgreSQL's message. Only those say which settings it has, and where they come from.

**Tests.** `SharedPoolTest.aRoleThatMayNotReadACatalogLogsInAndWrites`. `aRoleThatMayNotReadTheSettingsLogsInAndWrites` is expected to fail.
