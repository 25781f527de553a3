# A new lone home node refused caches that list three, and status did not say so

**Found by** a tester of the fix that keeps caches from following a second database, with which it came.

**How it showed.** Two home machines were gone for good, and the third started alone on an empty folder, in front of PostgreSQL. Caches whose `db` still named all three gave `57P03`, while `status` at home said that nothing was wrong. Only home's log had the reason.

**Cause.** From home, that looks like a replacement which lacks its list, so the refusal is meant. But it was not among the problems that a node reports.

**Fix.** A node's report names the last caller that it has turned away for its list, for 5 s, and `status` shows that as a critical problem.

**Test.** `OperatorSlipsTest.aLoneHomeSaysWhichCacheItRefuses`.
