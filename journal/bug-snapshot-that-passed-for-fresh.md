# A retry's read-only snapshot was stale, and counted as fresh

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A client sent `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT …; COMMIT` whole, wrote the value back and rightly got `40001`. Its retry missed the next commit and undid it, 10 times of 10.

**Cause.** After a refusal a query asks for no staleness, and such a read is not followed. But this kind of transaction has its timestamp chosen by the session's own bound, whatever the read asks for.

**Fix.** A read at such a timestamp never counts as fresh. A retry of it is passed through.

**Cost.** That retry takes a round trip, as any other does.

**Test.** `LostUpdatesTest.theRetryOfAReadOnlySnapshotSeesTheNextCommit`.
