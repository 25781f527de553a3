# A write that ended just at its timeout got no ReadyForQuery

**Found by** the tester who checked a record of requests against the promises. [The hold on commits](bug-late-write-replaced-anothers.md) caused it.

**How it showed.** About 1% of simple queries that ended near a `statement_timeout` of 50 ms got `57014` and nothing more. The session ended after 4 s, or hung.

**Cause.** PostgreSQL raises a timeout that ran out as a statement ended when it reads the next message. That was home's Flush, which stops the idle clock. After an error there, it skips all up to a Sync, and so skipped home's `COMMIT`.

**Fix.** A Close of no statement goes before that Flush (`Epilogue`), and home takes the Query's ReadyForQuery only with that answer. If an error comes instead, home drops the last completion and sends a Sync, so the Query has simply failed. Presumed reads and a query with its own `COMMIT` get the same.

**Cost.** Two small messages, and no round trip.

**What is left.** Under an `idle_in_transaction_session_timeout`, home also sends a lone Flush before it proves a stale read in the client's own transaction. By our reading a late timeout can meet that too. We have not seen it.

**Test.** `OwnCommitsTest.aTimeoutThatIsRaisedLateFailsTheWriteAndSparesTheSession`.
