# A home node that missed a failover and the upgrade after it wrote to the former primary

**Found by** a tester of the operator's tools.

**How it showed.** Host a and one home node went down. Host b was promoted, and later upgraded. When both came back, that node chose a, and noted that a had replaced b. Once the other node had stopped, 55 writes of 55 were confirmed on a.

**Cause.** `pg_upgrade` makes a new system on timeline 1, so neither reign follows the other. Both the node's own looks and the words of the caches went by that alone.

**Fix.** There are two rules.

- A word counts if it says that the very reign in use has ended, and that a host rules whose system is new to this node. The opposite word cannot pass, since a node that saw the failover knows both systems.
- A node that finds a primary of a new system beside its own, with a seat that says that home has used it, uses neither and sets neither aside. That does not hold if its own is the run in use and the other is not.

We thought of counting each upgrade as an adoption. But a server that was only initialised anew would then outrank its promoted standby.

**Cost.** If no cache or peer can tell it, such a node refuses statements until the former primary is stopped, or one is adopted.

A tester of this fix found [a way round both rules](bug-successor-set-aside.md).

**Tests.** In `PrimaryChoiceTest`, `aHomeNodeThatMissedTheSuccessorsUpgradeTooLearnsFromACache` and `untilThenItUsesNeitherIfItSeesThatHomeHasUsedBoth` failed before. The tester's script passed in its one run with the fix.
