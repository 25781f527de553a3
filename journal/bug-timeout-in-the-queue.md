# `statement_timeout` did not count the wait for a connection

**Found by** a tester of clients.

**How it showed.** With a full pool and a timeout of 300 ms, a write waited for up to 3 s, and could then commit long after its client had expected an error.

**Cause.** Only PostgreSQL applied the timeout, and it had not been given the statement yet.

**Fix.** A site tells home the session's timeout, and the pool refuses a statement with `57014` once it has stood in the queue for that long. It looks every 50 ms, and allows at least that.

**What it leaves.** The time to open a connection does not count, as it would not for a direct client, and nor does the trip to home. PostgreSQL gives a statement that has got its connection the whole timeout again.
Passing on only the remainder would mean changing a setting that the statement can read.

**Test.** `CancelsTest.aTimeoutStopsAWriteThatWaitsForAConnection`.
