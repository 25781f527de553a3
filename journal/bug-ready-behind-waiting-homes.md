# A cache was ready while it could pass nothing through

**Found by** a tester of the operator's tools.

**How it showed.** All three home nodes were killed, and two came back and waited for the third. Every statement at the cache got `53000`. Yet its `/readyz` was 200, and `status` said that it passed every read through.

**Cause.** A site [uses a home node that is starting if no other answers](bug-waiting-node-took-the-sites.md), and readiness took that for a way to PostgreSQL.

**Fix.** Readiness and `status` count only a home node whose pool has started. Statements still wait for one that is starting.

**Test.** `TunnelTest.aReplicaThatIsStartingGetsStreamsOnlyIfNoOtherAnswers` now asks that too. The tester's script gets 503, and "refuses reads".
