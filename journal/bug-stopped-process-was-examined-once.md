# A stopped process was not examined in a full pool, or after one failure

**Found by** a tester of [the first fix](bug-statement-of-a-stopped-process.md), and by reading for the rest.

**How it showed.** A statement that lay unread in a stopped process got no answer while open transactions filled the pool, or while its role could not log in.

**Cause.** The login that decides had to fit into the pool. A failure of that login or of home's own query counted as word that the statement was running, and home never asked again. It also timed the silence by counting 38 ticks, each of which is late on a busy machine, so the error could come after its 5 s.

**Fix.** That login may go beyond the pool, as the one that ends a process does. Outside a transaction, a process that holds no `virtualxid` lock is given up if its role cannot log in. Any other failure is followed by a new try, once the silence is half as long again. The silence is timed by the clock, less whatever a tick is late beyond 0.3 s.

**Cost.** A slow statement in a transaction can take a home node one connection beyond its pool, for one query. A commit that spends over 3.7 s deleting files gets `08007` if its role cannot log in.

**What is left, and why.** A process that is stopped in the middle of a statement shows the same row in `pg_stat_activity`, the same locks and the same socket as one that computes or sleeps. The only things that a role can ask of the process itself are to cancel and to end. So home must either wait for both or end both, and ending both would forbid long statements. The same holds when all of PostgreSQL is stopped, which looks like an overload. In a transaction, locks say nothing, so a role that cannot log in still waits there, unless it later can.

**Tests.** In `AbandonedWritesTest`, `aStoppedBackendsWriteGetsAnErrorWhileOpenTransactionsFillThePool` and `aStoppedBackendsWriteGetsAnErrorThoughItsRoleCannotLogIn` were expected failures. `aStoppedBackendsWriteInATransactionGetsAnErrorThoughItsRoleCannotLogIn` and `aWriteWhoseProcessIsStoppedAfterItHasStartedGetsAnError` are. A stall of home's own can end their session and so hide the bug, which is why each expected failure there has ten tries. The new try after a failure and the timing have no test of their own.
