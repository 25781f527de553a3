# A silent primary passed for a running one, and the caches did not move

**Found by** the tester of [the fix for trial promotions](bug-trial-promotion-moved-the-caches.md), which had caused it.

**How it showed.** The primary's processes were frozen, its home node ran on, and the second home's standby was promoted. The cache left both homes and served nothing until an adoption. With packets dropped instead, it moved after about 11 s.

**Cause.** A home node said that it reached its primary until a dial failed. A dial of a silent server takes 5 to 15 s to fail, and after 5 s a cache takes a running primary for an unfenced one.

**Fix.** A home node says so only for 3 s after its last good dial.

**Cost.** Caches move no sooner than about 5 s after the primary fell silent, which matters only if the promotion follows at once. A shorter limit would let one slow login turn a trial into a move. A primary that takes over 4 s to let home in counts as down.

**Test.** `PrimaryChoiceTest.aPrimaryWhoseDialHangsIsNotSaidToRun`. In the tester's frozen case, the cache now moves with no adoption.
