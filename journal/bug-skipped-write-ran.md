# A write that should have been skipped was run

A tester of sessions suspected it from reading, and our test then showed it. The site had refused a statement, and a `Flush` had ended that part of the group. The rest, a write, was passed through and committed.

**Cause.** A session that holds a connection and has an idle timeout passes a group through now and then, so that PostgreSQL does not take it for idle. That did not ask whether the site was skipping to a `Sync`.

**Fix.** It does now, at no cost.

**Test.** `OutcomesTest.aWriteBehindAnErrorOfTheSitesIsSkippedEvenIfItsConnectionIsDueToBeHeardFrom`.
