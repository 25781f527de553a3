# A write that should have been skipped was run

A tester of sessions suspected it from reading. If the site refuses a statement, and a `Flush` ends that part of the group, then the rest, a write, could be passed through and commit. The test below was run only with the fix.

**Cause.** A session that holds a connection and has an idle timeout passes a group through now and then, so that PostgreSQL does not take it for idle. That did not ask whether the site was skipping to a `Sync`.

**Fix.** It does now, at no cost.

**Test.** `OutcomesTest.aWriteBehindAnErrorOfTheSitesIsSkippedEvenIfItsConnectionIsDueToBeHeardFrom`.
