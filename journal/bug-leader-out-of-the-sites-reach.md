# A leader that the sites cannot reach goes on leading (open)

**Found by** a tester of the core, who dropped the packets between the sites and one replica of the built-in database.

**How it showed.** For all 30 s that were judged, no statement succeeded at any cache: reads got `72000`, and writes `53000`. The other two replicas were well and in reach. Nothing was lost or answered wrongly, and the same cut at a follower gave no error.

**Cause.** Only the leader serves sites. It hands over when its disk fails or it is stopped, and it still hears its peers here, so nobody calls an election.

**Fix.** None has been built. Followers could tell the leader of sites that ask them for it in vain. That needs a rule for two sites that each reach another replica, or the lead would change hands without end.

**Test.** `SimulationTest.sitesDoWithoutALeaderThatTheyCannotReach` is known to fail, and `sitesDoWithoutAFollowerThatTheyCannotReach` is its control.
