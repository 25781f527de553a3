# `SELECT 1` succeeded in a session whose lock had gone to another

**Found by** a tester of the clients.

**How it showed.** A session took an advisory lock and then tried its connection with `SELECT 1`, as leader elections do. Home was killed, PostgreSQL freed the lock, and a rival took it. For 3.8 s more the holder's tries succeeded.

**Cause.** The site answered them by itself, and learns that home has gone only from its silence.

**Fix.** While PostgreSQL holds a transaction or anything else for a session, an empty query and one of constants alone are passed through. They then succeed only if the session's server process answers.

Passing all reads of such a session through would also cover a client that tries its connection with a read of a table. But every session that listens or holds a lock would lose its local reads, and those promise only an
answer that is 2 s old at most. The manual says so instead.

**Cost.** A round trip for each such try.

**Test.** `OutcomesTest.onlyPostgresSaysThatASessionWithALockIsAlive`.
