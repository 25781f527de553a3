# After `pg_upgrade`, a home node that had missed a failover used the former primary

**Found by** a tester of the operator's tools.

**How it showed.** There had once been a switchover from host b to host a, and a was later upgraded. Then a and one home node went down, and b was promoted. When both came back while b was stopped, that node confirmed five writes of five on a, and all were lost.

**Cause.** The node's `TIMELINES` still had b under the system's id from before the upgrade. Timelines of two systems cannot be compared, so it took its peers' word of b's new reign for no news.

**Fix.** A reign of another system than the recorded one is news if it follows that of the host in use. An old word cannot pass that test, since it is of the old system. It costs nothing.

**Test.** `PrimaryChoiceTest.aHomeNodeThatKnewTheSuccessorBeforeAnUpgradeLearnsOfTheFailoverFromAnother` failed before.
