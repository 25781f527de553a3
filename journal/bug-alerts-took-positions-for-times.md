# Two alerts took WAL positions for microseconds, and a wrong answer had none

**Found by** a reader who listed the manual's promises.

**How it showed.** `TidemarkPartitionLagging` and `TidemarkLogBacklog` subtracted watermarks and called the result time. In front of PostgreSQL a watermark counts bytes of WAL, so the first fired at 2 MB and not at 2 s. With
the series of a quiet database, `promtool` showed a stuck partition reported as a backlog of the whole log. And an audit that differs, which is a wrong answer, fired nothing, while the manual said that only one other alert meant that.

**Cause.** The rules were written for the built-in database, whose timestamps are times, and their test's series rose by a million a second.

**Fix.** A cache publishes each partition's lag in seconds, from the same record of proofs as the whole log's lag, and both rules use that. `TidemarkAuditDiffered` is new.

**Cost.** 64 more series for each cache.

**Tests.** The cases "one partition lags" and "an audit finds a wrong answer" of `alerts-test.yml`, which failed with the old rules, and `PartitionLagTest`.
