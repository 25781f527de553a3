# A write that lies in a stopped server process's socket starts late (open)

**Found by** a tester who checked a record of requests against the promises.

**How it showed.** One idle server process was stopped, and the link cut for 4 s. The client got `08007`, connected again, and had its next write confirmed. The first write then started, and replaced it. With no cut, the client gets no answer until the process wakes.

**Cause.** PostgreSQL still reads what is in its socket after a reset, and an idle process ignores a cancel. Its kernel answers meanwhile, so home takes it to be running the statement.

**What is left to try.** Nothing has been tried yet. `pg_terminate_backend`, over a login of the same role as for [a stalled gateway](a-stalled-gateways-processes.md), would stop a single process. It cannot reach a whole machine that is frozen. For the wait, home could ask `pg_stat_activity` whether an overdue statement has begun.

**Tests.** In `AbandonedWritesTest`, `aWriteThatAStoppedServerProcessCannotStartGetsAnError` and `andDoesNotStartWhenThatWakes` are expected to fail.
