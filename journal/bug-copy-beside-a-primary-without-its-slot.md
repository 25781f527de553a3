# A copy replaced a running primary whose slot had been dropped

**Found by** a tester of [the fix before](bug-copy-answered-first.md), which it outlived.

**How it showed.** While home was stopped, its slot was dropped on the primary, and a snapshot of that disk was started without `standby.signal`. Home then took the snapshot for good. A confirmed row was gone, and 10 of 10 later inserts never reached the primary.

**Cause.** Of two primaries on one timeline, the one with the slot won, even against the one that `TIMELINES` names.

**Fix.** If home starts beside both, it uses neither and says why, as it does for two that both have the slot. A restart settles nothing.

Keeping the one that `TIMELINES` names would mend this case and break its mirror image. There the disk has moved to the other host, and the first has been rebuilt from a base backup that lacks `standby.signal`. The two look alike.

**Cost.** Statements fail until one of the two is a standby, or home is restarted without it.

**Not covered.** By reading, a copy that first answers after home's first looks, in the moment before home has made a new slot, would still win. We did not try that.

**Tests.** `SuccessionTest.homeUsesNeitherOfTwoPrimariesIfTheOneThatItKnowsHasLostItsSlot` and `homeUsesAPromotedServerIfTheOneThatItKnowsHasLostItsSlot`. The tester's case passes.

**Later.** A copy now takes over only when [an operator adopts it](adopting-a-primary.md).
