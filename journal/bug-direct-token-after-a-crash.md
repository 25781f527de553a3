# A direct writer's token got 22023 after a PostgreSQL process crashed

**Found by** a tester who checked a record of requests.

**How it showed.** A client committed straight to PostgreSQL and took its token, while another session had WAL that was not flushed. That session's process was killed. The commit survived, but reads with its token got `22023` until the log had grown back, in 4 of 6 crashes.

**Cause.** The token was beyond the end of the recovered log, and the server's start time had not changed. Home padded the log only to tokens that it had issued itself.

**Fix.** A home node notes where the log ends when it gets its connection back to the same run of a server. It takes a token of up to 16 MB beyond that for good, and pads the log to it. That is the most that `wal_buffers` has by default.

**Cost.** After each such loss of a connection, a made-up token can have up to 16 MB of WAL written.

A node that restarts and finds the server of its `OFFSET` file does the same (`aTokenBeyondTheEndOfTheLogStaysGoodIfTheHomeNodeHasRestartedSince`).

**What is left.** A home node still refuses the token if it has not reconnected yet, or if it started after the crash with an empty disk or beside another cluster.

**Test.** `TokenMakingTest.aDirectWritersTokenStaysGoodIfACrashLosesTheEndOfTheLog`.
