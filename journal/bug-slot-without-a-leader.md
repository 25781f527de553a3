# The slot could fill PostgreSQL's disk while home ran without a leader

**Found by** the list of promises: the manual said so.

**How it showed.** A home node whose disk is full stops its mirror and goes on passing writes through. If no other leads, nothing read the slot, and nothing dropped it.

**Cause.** Only the leader watched the slot's size.

**Fix.** A node that has known no leader for some seconds looks too, and drops a slot that is unused and over the same limit.

**What is left.** With every home node down, or without `REPLICATION`, nothing of ours can act. A temporary slot would go by itself, but each change of leader would then cost a comparison of every table.
PostgreSQL 18's `idle_replication_slot_timeout` needs the same rights as `max_slot_wal_keep_size`.

**Test.** `HarmTest.aNodeWhoseMirrorHasStoppedStillDropsAnOvergrownSlot`.
