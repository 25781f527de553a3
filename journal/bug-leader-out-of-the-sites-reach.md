# A leader that the sites cannot reach goes on leading (open)

**Found by** a tester of the core, who dropped the packets between the sites and one replica of the built-in database.

**How it showed.** For all 30 s that were judged, no statement succeeded at any cache: reads got `72000`, and writes `53000`. The other two replicas were well and in reach. Nothing was lost or answered wrongly, and the same cut at a follower gave no error.

**Cause.** Only the leader serves sites. It hands over when its disk fails or it is stopped, and it still hears its peers here, so nobody calls an election.

**Fix.** None has been built. Followers could tell the leader of sites that ask them for it in vain. That needs a rule for two sites that each reach another replica, or the lead would change hands without end.

A follower could instead carry a site's packets to the leader, as [a transit](through-another-site.md) does, so that the lead never moves. By reading, that takes three things. The carrier must share the node's UDP port, or every firewall needs a new rule.
A cache must open such ways only once its own is silent, since 750 caches would otherwise keep 1,500 at each replica. And the simulator has no QUIC, so the test below would need a model of it, and the real test belongs in `TransitTest`.

**Test.** `SimulationTest.sitesDoWithoutALeaderThatTheyCannotReach` is known to fail, and `sitesDoWithoutAFollowerThatTheyCannotReach` is its control.
