# A user's function made a built-in one of its name seem steady

**Found by** a tester of the sites' queries.

**How it showed.** With a function `nextval(text, text)` anywhere in the database, `SELECT nextval('ticket')` gave 17
eight times. With a wrapper named `pg_try_advisory_xact_lock`, two transactions held one lock. `random()` was constant.

**Cause.** `Footprint` accepted a call once the users had a routine of that name whose source qualified. It never asked
whether PostgreSQL has one too, which may be the one that is called.

**Fix.** Home marks the users' routines of a name as opaque if a built-in function has that name and is not on the list
of steady ones. The server's own `pg_proc` says which names are built in, so no list of ours can fall behind.

**Cost.** A query that calls such a helper is passed through each time, even if the helper itself is harmless.

**Test.** `LooseNamesTest.postgresRunsItEachTime`.
