# A fix for long texts stopped home at any statement of 256 KB to 1 MB

**Found by** a tester of [that fix](bug-long-text-killed-a-cache.md), before it was released.

**How it showed.** An `INSERT` of 300 KB stopped the home node with `UnsupportedOperationException`. So did a routine with a body of that size, and again after a restart.

**Cause.** The lexemes of a long text had become a list that cannot be changed, and `TextScan` changed its list in place. Our tests had only texts of over 1 MB, which home does not read.

**Fix.** `TextScan` makes its own list. Nothing else changed one.

**Test.** `CrampedNodesTest.aTextThatIsJustShortEnoughForHomeToReadIsPassedThrough`.
