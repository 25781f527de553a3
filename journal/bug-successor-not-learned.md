# A running home node did not learn of a successor on the same timeline

**Found by** a tester of the operator's tools, by reading.

**How it showed.** A standby that had missed a promotion was promoted to the timeline that the primary already had. A home node that could not reach it went on using the old primary, though the others told it of the change. We showed that in a unit test only.

**Cause.** After the first word, a node took another's only for hosts whose timeline had risen, and the old primary's had not.

**Fix.** It also takes the word that a host has been replaced, if the successor's reign is news to it. Where it knows that reign, it has judged for itself, and an old word cannot undo that.

**Cost.** None.

**Test.** `SuccessionTest.aRunningHomeNodeLearnsOfASuccessorOnTheSameTimeline`, which failed before.
