# The slot could fill PostgreSQL's disk while home ran without a leader

**Found by** the list of promises: the manual said so.

**How it showed.** A home node whose disk is full stops its mirror and goes on passing writes through. If no other leads, nothing read the slot, and nothing dropped it.

**Cause.** Only the leader watched the slot's size.

**Fix.** A node that has known no leader for some seconds looks too, and drops a slot that is unused and over the same limit.

**Cost.** Such a node logs in to PostgreSQL every 4 s.

**What is left.** With every home node down nothing of ours can act, and [temporary slots are no way out](unmended-harms.md#a-slot-that-nobody-can-drop).

**Test.** `HarmTest.aNodeWhoseMirrorHasStoppedStillDropsAnOvergrownSlot`.
