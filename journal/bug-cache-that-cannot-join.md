# A cache that started while the mirror could not follow passed nothing through

**Found by** a tester of the operator's tools.

**How it showed.** With a silent standby, two home nodes down, or a role without `REPLICATION`, a running cache passed statements through. After a restart its `/readyz` was 503, and every statement for a database named `tidemark` was refused.

**Cause.** A cache learnt that it is in front of PostgreSQL by joining the log, which takes a seal. It asked the pool only for a login to a database that was not named like the built-in one. And only a cache that had joined could be ready.

**Fix.** A cache asks the pool from its start, until it knows that the database is the built-in one. If it has not joined after 15 s, it is ready while the pool answers. Without that wait, every new cache would draw clients for a moment before it knew
that a neighbour is warm.

A tester of the sites then found that such a cache made statements wait out [a respite](bug-short-stall-refused-reads.md) of 3 s, even a function call that writes. Nothing is now held back for a site that has no catalog.
That tester also read, but did not show, that such a call is still shed as a read under overload. We left that.

**Cost.** The built-in database's home nodes count a new cache's first few pings as dropped.

**Mended later.** `/v1/query` still got `53000` at such a cache, since only the log told it the database's name. A gateway's answer to each ping now carries the name.

**Tests.** `GatewayTest.aNodeThatCannotJoinLearnsItsDatabaseFromThePool`, which failed before, and `UnjoinedCacheTest`, whose `nothingWaitsForASiteThatHasNoCatalog` failed before too. So did its `anUnjoinedCacheAnswersOverHttp`.
