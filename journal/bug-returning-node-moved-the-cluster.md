# A returning home node took the whole cluster back to the former primary

**Found by** a tester of [the fix for a successor that was set aside](bug-successor-set-aside.md), which caused half of it.

**How it showed.** One node misses a failover and a `pg_upgrade`. The other gets an empty disk, and the former primary is started again. When the first returns, both leave the live successor. All 32 new writes were confirmed on the former primary, and a read lacked 11 earlier ones. A node that started empty beside only the former primary did the same, and that lost writes before the earlier fix too.

**Cause.** The node with the new disk had never seen the former primary rule, so it had only set it aside. Its word therefore did not end that reign for the returning node, which kept it and recorded the successor as replaced. That word then moved the other node, for which a system that is only set aside still counts as new.

**Fix.** Where either node has only set the other's primary aside, a word counts if it names the younger system, and not otherwise. It then also ends the reigns that were in use. Undoing the earlier fix would have mended only the first of the two cases.

**Cost.** A node that started empty and has used the former primary now stops the cluster with `57P03`, until that is stopped or one is adopted. A system's age comes from the clock of the machine that made it, so an upgrade under a clock that is set back before the first system's making would be judged wrongly.

**Test.** `PrimaryChoiceTest.itLearnsThatFromANodeThatHasOnlySetTheFormerPrimaryAside` failed before, where the node used neither. The tester's two cases, their controls and the case of the earlier fix each passed in one run on real servers.
