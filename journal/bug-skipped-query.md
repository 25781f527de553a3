# A write after a skipped `Query` was dropped

A tester of sessions found it. After a failed `Parse`, a `Flush`, a `Query` and a `Sync`, the next write got only `ReadyForQuery`, and was not run.

**Cause.** PostgreSQL skips such a `Query`, and all else up to a `Sync`. The site took it for the end of the group and answered the `Sync` itself, so PostgreSQL went on skipping.

**Fix.** A group lasts for as long as PostgreSQL skips, whether the error came before the `Query` was sent or after. It costs nothing.

**Test.** `OutcomesTest.aWriteAfterASkippedQueryRuns`.
