# With many roles or policies, each temporary table delayed the seals

**Found by** a tester of [the traces of roles](bug-role-changed-and-put-back.md) and [of policies](bug-policy-that-came-and-went.md), which had caused it.

**How it showed.** One session made and dropped a temporary table about 18 times a second. Another wrote a row through a site 20 ms away and read it back, and some of those reads went home.

| the read's median, in one run each on a busy machine | without temporary tables | with them | and after the fix |
|---|---|---|---|
| 20,000 roles | 69 ms | 428 ms | 48 ms |
| 3,000 tables with a policy | 20 ms | 222 ms | 17 ms |

**Cause.** A temporary table trips the wire of relations, and the full look that follows asked for both kinds of trace. PostgreSQL's log gave 103 ms for the roles, and 52 ms for four rounds of probes of each guarded table.

**Fix.** A full look asks for the roles' traces only if a heartbeat's wires for roles have tripped since they were last asked for, or cannot be trusted. That is the same trust on which a seal with no look at all rests.
They keep a time of their own, since a heartbeat that ended before a full look may be taken after it, and that look no longer covers its roles.

The tables are probed only if one scan of each of the two indexes meets more entries than there are rows. No table can have a stray entry otherwise.

**Cost.** None. While a policy's or a partition's dead entry lasts, the tables are probed as before.

**Test.** `CatalogChangesTest.aTemporaryTableCostsNothingForEachRoleOrGuardedTable`, which failed before.
