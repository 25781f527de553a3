# A leader that woke ended its successor's stream

**Found by** the engineer who timed [a frozen leader](changing-the-leader.md#a-leader-that-freezes-and-one-that-is-only-busy). It cost time, and no answer was wrong.

**How it showed.** Eight seconds after a change of leader, just as the old one woke, the new one logged that PostgreSQL had closed its connection. No seal came for 0.4 s, and reads of a site that writes waited up to 0.7 s.

**Cause.** The woken node's sealer found its stream gone, and connected again. Whether it may end another node's sender was decided by the election's thread, which had yet to read that it had been replaced.

**Fix.** Before it ends another node's sender, a leader puts an empty batch through its log, and waits for its followers' receipts. Nodes that follow another give none.

**Cost.** One round trip among the home nodes at each change of leader.

**Test.** `StreamFaultsTest.aLeaderThatWakesAndHasNotHeardOfItsSuccessorLeavesItTheSlot`. Without the fix, the woken leader opened three or four more streams.
