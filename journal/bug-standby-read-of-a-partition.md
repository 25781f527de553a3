# A standby's stale read of a partition undid a commit

**Found by** a tester of the clients.

**How it showed.** A standby answered `SELECT v FROM orders_p1` stale, and an update of `orders_p1` or `orders` then undid the commit, 24 times of 24. So it went between a table and one that inherits from it, in either direction.

**Cause.** Reads and writes are matched by their tables' names. A write to a partition is known by its root's name, and a write to a parent reaches its children's rows. The standby's read was known only by the name in its text.

**Fix.** Such a read also counts as one of each partition's ancestors, and of all tables that inheritance links to it.

**Cost.** After such a stale read, a write to a sibling partition can get `40001` too.

**Test.** `StandbyWritersTest.norDoesAnotherNameOfTheSameRow`.
