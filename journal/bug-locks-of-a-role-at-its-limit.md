# A paused home node kept the locks of a role at its connection limit

**Found by** a tester of [the fix for paused nodes](a-stalled-gateways-processes.md).

**How it showed.** The pool had all the connections that a role was allowed. One home node was paused, and that role's locks stayed for the whole pause.

**Cause.** The other nodes end a role's processes by logging in as that role, which PostgreSQL refused.

**Fix.** A node that cannot log in uses one of its own free connections of the role. Closing one and dialling again would let any other client take the place first.

**Cost.** That connection is closed afterwards.

**Test.** `StalledGatewayTest.aPausedNodeLosesItsLocksAndOneThatIsOnlyCutOffKeepsThem` has such a role, and failed before.

**Still open.** A tester of this fix showed that it does not mend the first case, where the locks stayed for 41 s. A role with a limit uses only the leader's gateway, so another node has a connection of it only just after a cut or a change of leader. We had guessed that they were spread.
If the paused node has every connection of the role, nothing that is awake has the right to end them. A cancel needs no login, but does nothing to an idle transaction. This is the lone node's case again, and `aPausedNodeThatHoldsAllOfARolesConnectionsLosesItsLocks` is expected to fail.
