# A trigger that was made while a lone write waited undid a commit

**Found by** our own list of known issues.

**How it showed.** After a stale read, a simple query wrote another table and waited for a migration's lock. That migration made a trigger, which then overwrote the row that had been read.

**Cause.** Home proved the site's catalog before such a query ran. It could not look again before the commit, which was part of the same message.

**Fix.** Home now holds such a write in a block of its own anyway, so that a late one cannot commit. It looks at the catalog again before it ends that block, and the site's veto rolls the block back.

**Cost.** While its session has a read in doubt, such a write holds its row locks through one more look at the catalog, as a write of the extended protocol always has. Where home doubts it both times, it takes another round trip.

**Open.** A query that cannot go into a block still gets only the first look. That is one with a deferred trigger, `statement_timestamp()`, a statement that is no query or mutation, or a very short idle timeout. So does a call whose tables only home can name.

**Test.** `LostUpdatesTest.itHoldsForATriggerThatIsMadeWhileALoneWriteWaits`. `andWhileOneWaitsThatTimesItself` shows what is open.
