# Nodes that could not reach the leader said that they were ready

**Found by** a tester of the operator's tools, for a home node. The same for a cache was known from reading.

**How it showed.** A firewall let Raft's port through between the home nodes, but not the node port. A follower refused
every statement, and its `/readyz` was 200. A cache that reached its relay but not home could neither write nor forward,
and stayed ready too. Separately, `TidemarkNoLeader` was silent when all home nodes were dead.

**Cause.** Readiness looked only at the log and the proofs, which come by another way than statements go. The alert took
the maximum of a series that dead nodes do not publish.

**Fix.** A follower already asks the leader for the time each second, and is unready from a request that times out until
one succeeds. A cache that has had no reply from home for 5 s pings it. After 15 s with fresh proofs and no reply of any
kind, it is unready. Any reply counts, so that a busy home cannot take a whole site out of its load balancer. The alert
also fires when the series is absent and a node is down.

**Cost.** An idle cache sends home one small message in 5 s.

**Tests.** `LaggingFollowerTest.aFollowerIsNotReadyWhileOnlyTheLogReachesIt`,
`UnreadinessTest.aCacheThatReachesOnlyItsRelayIsNotReady`, and the case of dead home nodes in `alerts-test.yml`.
