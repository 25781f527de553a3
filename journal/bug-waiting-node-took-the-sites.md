# A home node that waited for the third took every site down

**Found by** a tester of the operator's tools.

**How it showed.** With one home node lost, the leader was killed, and the survivor passed statements through. Once the killed one was started again, every statement at the sites got `53000`, "still starting", for as long as the third was away.

**Cause.** A node that waits has no catalog, so its pool lends nothing. But it answered pings like any other, and a site takes the last leader that answers.

**Fix.** The answer to a ping says whether the pool is still starting, and a site then prefers any other home node. If there is no other, it still uses that one, so that statements wait out an ordinary start.

**Cost.** One byte in each answer.

**Test.** `TunnelTest.aReplicaThatIsStartingGetsStreamsOnlyIfNoOtherAnswers`, which failed before.
