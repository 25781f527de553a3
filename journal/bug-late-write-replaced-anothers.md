# A write in doubt started late, and replaced a write of another role

**Found by** the developer of [the wait for writes in doubt](bug-write-in-doubt-came-last.md), who left it as an expected failure.

**How it showed.** A proxy broke home's half of a connection under an `UPDATE`, and the client got `08007`. Another role's write to that row was confirmed. The proxy then gave PostgreSQL the first write, which replaced it.

**Cause.** A write and its commit went in one packet. Whenever that arrived, PostgreSQL ran both.

**Fix.** Home sends a commit only once PostgreSQL has answered the writes before it (`CommitHold`). A write that arrives late has no commit behind it, and is rolled back. A commit that arrives late has held its rows' locks all along, so any other write to them comes after it.

- In the extended protocol, home waits before the Sync, and before the Bind of a `COMMIT`.
- A simple query of `INSERT`, `UPDATE`, `DELETE`, `MERGE` or `SELECT` runs between a `BEGIN` and a `COMMIT` of home's, as a presumed read does. A cancel can still reach that commit, and its notices come before the completion.

A tester broke the first version twice. A trigger's `SET LOCAL DateStyle` was reported from inside the block, which made pgJDBC hang up. And a notice after the completion, as from `log_duration`, let that go before the commit. Only lasting settings are reported now, and no notice frees the last completion (`HeldCommitsTest`). That change let a later statement's notice overtake an earlier one's completion, which `GeneratedSessionsTest` found. Only a notice of the commit goes ahead now, and one that may follow the last completion waits behind it. Another tester found that a doubt of the site's catalog let the completion go before the commit too. It no longer does (`LostUpdatesTest.itHoldsForATriggerThatIsMadeWhileALoneWriteWaits`).

**Why not a deadline that PostgreSQL checks.** This was reasoned through, and not built. A lost connection gives `08007` at once, so the error would have to wait for the deadline. A machine can freeze just after the check, or wake with its clock behind. The hold needs no clock.

**Cost.** Between home and PostgreSQL, a write that commits by itself takes one more round trip, or two as a simple query. It keeps its locks for one more, and for as long as an open transaction would if home or its site fails just then. `pg_stat_activity` shows `COMMIT` while a simple query commits. We did not measure throughput. Behind a proxy that hung for 15 s, a tester saw such rows locked throughout, against 0.6 s before. [That has been bounded](bug-hung-proxy-kept-rows-locked.md).

**What is left,** after [a second fix](bug-more-writes-went-with-their-commit.md).

| Not held | Why |
|---|---|
| A `CALL` or a `DO` that commits, or a simple query with its own `COMMIT` | It commits inside one message. Home would have to rewrite it, and cannot for a procedure. |
| A simple query with any other command, such as `COPY` or `TRUNCATE`, or of over 1 MB | Some commands refuse a block, and home has not read a long text when it starts to send it. |
| A simple query that asks for `statement_timestamp()` or defers a trigger, or under an `idle_in_transaction_session_timeout` of less than a second | It could tell that it is in a block. |
| A simple query behind a statement of Tidemark's own, as when its timeout is shortened | Home cannot tell whether a block is open. |
| What a deferred trigger writes | It runs in the commit. |

**Tests.** `WritesInDoubtTest.aWriteInDoubtReplacesNoOtherRolesWrite` was an expected failure, and now passes in three forms. `norDoesOneThatNoBlockCanHold` is expected to fail.
