# A transaction's `now()` is the time of its hand-over (open)

**Found by** a tester of the clients.

**How it showed.** A transaction waited 2.5 s after its `BEGIN`, and its `now()` was then only a moment old. Its [timeout](bug-timeout-began-again.md) began late too, which is fixed.

**Cause.** A site answers `BEGIN` itself, and PostgreSQL hears of the transaction only with its first statement that is passed through. PostgreSQL has no way to set the start of a transaction, and defaults and triggers call `now()` where no rewriting reaches.
So it can only be that of a `BEGIN` which PostgreSQL has seen, and the site cannot tell at a `BEGIN` whether anything that follows will be passed through.

**What we tried.** We passed every `BEGIN` through, which is one line in `LocalCommands`. `now()` was then right. But at a site 80 ms from home, the median of 40 transactions of one read went from 2.8 ms to 192 ms, on a busy machine, and each held one of the pool's connections.
psycopg puts every read in such a transaction by default, so for its users the cache would be no cache. We took it back.

`now()` is still a time within the transaction, and before every read or write of PostgreSQL's in it.

**Test.** `OutcomesTest.aTransactionCountsItsTimeFromItsFirstStatementInPostgres` is expected to fail.
