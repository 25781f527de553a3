# Two faults of the operator's tools, after a full disk and after a restart

**Found by** a tester of the operator's tools, the first by reading and the second in one run.

## `TIMELINES` was not written again

If a failover could not be saved, as on a full disk, nothing tried again until the next one, so a later restart would forget it. The node now tries every 5 s for as long as its folder exists.
`TimelineFileTest` failed before. We did not show it on a running cluster.

## `postgres remove` passed although home was running

The command knows that home runs only by the slot being held. In five restarts of PostgreSQL, home took the slot again after 3.0 to 3.3 s. A removal in that time succeeded, and home then made everything again.

If there is a slot, the command now watches it until the server has been up for 10 s, which is also its cost. A home node that is cut off from PostgreSQL for longer still cannot be told from one that has stopped.
`InstallationTest.aRemovalGivesHomeTimeToComeBackAfterARestart` failed before. On a running cluster, a removal straight after a restart is now refused.
