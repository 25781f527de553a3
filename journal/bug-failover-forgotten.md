# A restarted home went back to the primary that it had left

**Found by** a tester of the core, from a lead of a tester of histories.

**How it showed.** Home had followed a failover. After a power cut, the old primary and home came up before the new primary did. Home took the old one for a restore, served its rows for a good token, and confirmed a write that was then lost.

**Cause.** The hosts' timelines were kept only in memory, and while none is known every host is tried.

**Fix.** Each home node writes them to the file `TIMELINES` at each change, and reads it before it connects. A host that the URL no longer lists is forgotten, which is the way back to an earlier timeline.

We weighed keeping them in the replicated log. That would reach a node that was down during the failover, but only with a seal, and a new primary often cannot seal until it has a standby again.

**What is left.** A home node that saw nothing of the failover, and [has heard nothing from the others](bug-copy-took-over.md), cannot tell an old primary while the successor is out of its reach. That is the [exception](../docs/guarantees.md#assumptions) that remains.

**Cost.** While the successor is down, statements fail, where they went to the old primary.

**Test.** `FormerPrimaryTest.isNotUsedAfterARestartWhileItsSuccessorIsDown`.
