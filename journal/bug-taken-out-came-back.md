# A table that was taken out came back

**Found by** the author of [`take-out`](taking-out.md), who listed the ways. A reviewer added the upgrade.

**How it showed.** Sites answered for the table again after a rename. From reading, so they would in the new cluster of an upgrade, after every node had lost the list, and for a second under a leader with an old file.

**Cause.** An order had only a pattern for names, and lived only in one cluster's nodes.

**Fix.** The leader adds to each order the ids of the tables and views that its pattern names. They stay out under any name until that pattern is put back. Copies of one order merge by the union of their ids, so nodes still need no leader to agree.

The leader also keeps the standing orders in PostgreSQL, as the comment of an empty publication. It reads those of all clusters before its first seal, and then once a second. We had turned that place down, because an application may log in as home's role. So a copy can only take out, within an administrator's limits, and never put back. That role can keep a table out of the sites anyway.

| Option | Why not |
|---|---|
| Have the node that takes the order note the ids | A site's catalog has none for a table that is being copied, or for one that is made later. |
| Have the leader compare two readings of the catalog | It misses a rename while home is down. |
| Use the comment of the cluster's own publication | It has the seat, whose form other releases read. |
| A step in the manual's upgrade | It is easily missed, and mends none of the other ways. |

**Cost.** One small query a second. While something is out, there is one more publication, and any role can read its comment, which has statements without their values. While two clusters run, each must be told to put an entry back. After a dump and a restore an id may be another table's, which is then passed through too. A file of 0.3.0 opens as it is, but that release leaves no copy, so an upgrade from it must repeat the orders.

**Tests.** `AdministrationTest.aTableAndAViewStayOutUnderNewNames` and `aListIsLeftInPostgresAndTakenUpFromThere`, and `OrderExchangeTest` for the older file and a forged copy.
