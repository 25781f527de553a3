# A cache stayed with the second home after others had gone back

**Found by** a developer, whose test of [a tie between homes](bug-tie-between-homes-passed-for-a-move.md) failed in its setup.

**How it showed.** On simulated nodes, the first home was adopted again and a new cache used it. A running cache that reached only the unfenced second home went on using that, though the second had been told of the first.

**Cause.** The new cache had never used the second home, so it said only that the first was ahead, and not that it had moved. A cache ignores that word about its own home, since it may be old.

**Fix.** A word with a later adoption than that home's cannot be old, and now counts as a move.

**Cost.** None.

**Test.** `HomeChoiceTest.aCacheThatReachesOnlyTheSecondHomeHearsOfTheMoveBackAndRemembersIt` failed before. We did not try this case on real processes.
