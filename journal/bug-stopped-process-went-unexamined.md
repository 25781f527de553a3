# A stopped process went unnoticed after a Flush, or in a full pool

**Found by** a tester of [the first fix](bug-statement-of-a-stopped-process.md).

**How it showed.** A request that ended with a Flush got no answer while its process was stopped. Nor did any in a transaction, once a burst had filled the pool with idle connections.

**Cause.** Home counted an answer as owed only after a Sync, a Query or a Flush of its own. And it gave up asking for good if the pool had no room for the login that decides.

**Fix.** A client's Flush counts too. The login takes the place of an idle connection, and if there is none home asks again.

**Cost.** In a full pool, a statement of a transaction that is silent for 2.5 s closes an idle connection.

**Still open.** The client waits while every connection is in use. A login beyond the pool would let any slow transaction take home past `--pool-size`. We did not try that.

**Tests.** In `AbandonedWritesTest`, `aWriteThatEndsWithAFlushGetsAnErrorIfItsProcessIsStopped` and `aStoppedBackendsWriteGetsAnErrorWhileIdleConnectionsFillThePool` failed before. `aStoppedBackendsWriteGetsAnErrorWhileOpenTransactionsFillThePool` is expected to fail.
