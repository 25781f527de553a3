# A direct writer's token crashed the Node helper, and no helper took one

**Found by** a tester of clients.

**How it showed.** A cookie of `0/0`, or the manual's own `LSN@time`, ended the whole Node process. The Python helper and `postgres-token.js` threw after the work had committed, and the Java client and `TokenPool` refused the form.

**Cause.** The cache takes a position, and each helper then compared the next token with it as a number. In `pg-token.js` that was inside a socket's listener, where nothing catches an exception.

**Fix.** A helper never compares a position. It keeps it as the user's token until the connection that was handed it reports another, which must come from a read or a write after it, and so covers it. We first meant to
keep what `use_token` returns, but for a position on a server that the cache does not know that is no token at all: the demand for a fresh proof stays with the connection. `TokenPool` has one token for many connections, so for
2 s after a position it asks each for a fresh proof.

By reading, `TokenPool` could never drop a token, so after a restore every read would fail until a write raised it. The test showed that too, and the pool now drops the one token that the database has disowned.

**Cost.** None for timestamps.

**Tests.** `positions.test.js`, `positions_test.py` and `token-pool.test.js`, through `FrameworksTest`, which each failed before the fix, and `UserTokenTest`.
