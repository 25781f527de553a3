# A good token got `22023` after a synchronous failover

[The simulator](simulating-postgres.md) showed it first, and was then taught to allow it. A tester of faults showed it on the real system.

**Cause.** A token is the end of the WAL, which includes what open transactions have written. The standby never got that part. The offset rose only if the new server was behind the last *seal*, so the token
lay ahead of the new server's log.

**Fix.** The first seal on any other server, even after a plain restart, leaps 4 GB past the last. Until a home node has that seal, it doubts no token. Accepting tokens that are a little ahead would also have done, but each
read with one would have waited 1.5 s for the log.

**Cost.** Timestamps have room for 2^28 restarts. A crash of one server process keeps the server's start time, so a token from WAL that was not yet flushed then can still be refused until the log has passed it.

**Test.** `FailoverTokensTest.aTokenOutlastsAFailoverThatLosesNoCommit`. The simulator's ledger no longer allows `22023`.
