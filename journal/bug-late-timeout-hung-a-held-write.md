# A write that ended just at its timeout got no ReadyForQuery

**Found by** the tester who checked a record of requests against the promises. [The hold on commits](bug-late-write-replaced-anothers.md) caused it.

**How it showed.** About 1% of simple queries that ended near a `statement_timeout` of 50 ms got `57014` and nothing more. The session ended after 4 s, or hung.

**Cause.** PostgreSQL raises a timeout that ran out as a statement ended when it reads the next message. That was home's Flush, which stops the idle clock. After an error there, it skips all up to a Sync, and so skipped home's `COMMIT`.

**Fix.** A Close of no statement goes before that Flush (`Epilogue`), and home takes the Query's ReadyForQuery only with that answer. If an error comes instead, home drops the last completion and sends a Sync, so the Query has simply failed. Presumed reads and a query with its own `COMMIT` get the same.

**Cost.** Two small messages, and no round trip.

**What is left.** Under an `idle_in_transaction_session_timeout`, home also sends a lone Flush before it proves an earlier read. A tester of this fix made `INSERT; COMMIT` hang so every time, and a query that is cut for a proof now gets the epilogue too. A reviewer saw that this left the idle clock stopped if such a query failed, so a Sync now follows that (`aQueryThatFailsBeforeSuchACommitLeavesTheIdleTimeoutRunning`). Two of that tester's forms still fail, with no test of ours. A late timeout that meets home's replay of a `SAVEPOINT` or a `RELEASE` ends the session with `08006` or `08007`, as in 47 of 7,038 transactions near a timeout of 50 ms. One that follows a write which was not held gives the session's next write `08007` after 3.8 s, if it has a stale read and that idle timeout. Neither commits anything wrongly.

**Test.** `OwnCommitsTest.aTimeoutThatIsRaisedLateFailsTheWriteAndSparesTheSession` and `aLateTimeoutSparesTheSessionWhereTheCommitWaitsForAProofOfAnEarlierRead`.
