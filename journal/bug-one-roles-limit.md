# One role at its connection limit kept others from the pool

**Found by** a tester of clients.

**How it showed.** While a role with `CONNECTION LIMIT 2` had six busy sessions, another role got `53000` on a nearly empty server. And a role with that limit and one session at a time was refused, from its third set of start-up parameters on.

**Cause.** The pool took any `53300` for a full server. It then made no connection for anyone for 2 s, and gave up idle connections of any role, which made no room under that limit.

**Fix.** The error names the routine that raised it, which tells a role's or a database's limit from the server's in any language. Such a limit now holds back only the logins that it counts. A role's sessions get lines of their own in the
queue, so nobody waits behind them. The pool and a login's try give up only connections that the limit counts. If the pool has none of those, the statement gets PostgreSQL's own error.

The mirrored database's limit still counts as the server's, since nearly all connections are of that database.

**Tests.** In `SharedPoolTest`: `aRoleAtItsLimitLeavesOthersTheirConnections`, `aRolesIdleConnectionsMakeWayForItsOtherLogins` and `theSessionsOfARoleAtItsLimitTakeTurns`.
