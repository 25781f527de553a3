# A write got `53000` in a queue that moved, because its new connection was slow to come

**Found by** `GatewaysTest.transactionsWaitTheirTurnAndASingleWritePassesThem`, once, on a machine with four times more work than cores.

**How it showed.** One of a burst of transactions failed with "PostgreSQL is slow to take a connection", while the others' statements kept ending.

**Cause.** A write may queue for a minute while the queue moves. But one for which a connection was being made had 3 s, whatever the others did.

**Fix.** It now waits as it would have in the queue. Reads keep their 3 s, and so do writes while nothing ends.

**Cost.** Such a write may wait out the 10 s that a login has.

**Test.** `LoginStateTest.aWriteWaitsForASlowLoginWhileOtherWritesEnd` holds the login at a lock.
