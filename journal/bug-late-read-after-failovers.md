# A read had no answer 5 s after it was sent

**Found by** the simulator, with `--two-clusters --replay 2816`.

**How it showed.** A read was passed through at 9.74 s. PostgreSQL then went back twice, and the other cluster's home lost power. The read ran at 12.90 s, and its client had nothing at 14.74 s.

**Cause.** The rows waited for their token, since an offset that the other cluster cannot confirm takes 2.1 s to be agreed. The group's `Sync` waited behind an errand of home's, which waited for that token. Home took any errand in an unfinished group for PostgreSQL's work, and vouched for the statement.

**Fix.** Held replies count as a stall whenever PostgreSQL is running nothing of the client's.

**A wrong guess.** The seed began to fail with the new check of stale reads, so we thought that the check had held the read back. A trace showed that the read left its site at once, and sparing plain reads that check changed nothing.

**Test.** `RoutedRunTest.aReadThatRunsLateAfterAFailoverIsAnsweredInTime` was the expected failure.
