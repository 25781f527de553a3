# A slot was left behind, to fill the disk

**Found by** a tester of the mirror, and a tester of the tools.

**How it showed.** After two databases swapped names, the former one's slot held 400 MB against a limit of 256. After a switchover, the old primary kept its slot as a standby, and `postgres remove` said that nothing was left.

**Cause.** Home knew only the slot of the database and the host that it was connected to.

**Fix.** The mirror stores the id of the database that it follows, and drops that one's slot when it finds another under the name. It leaves a slot that is in use or has moved beyond our last seal, since that is another cluster's by then.

Each home node also looks at every listed standby once a second. It drops our slot there if that is over its limit, or has not moved for five minutes. Dropping it at once would fight the failover tools that keep a
moving copy on each standby, and PostgreSQL's own synchronized copy is never touched. `postgres remove` visits every host, and names any that it cannot reach.

**Cost.** Three small queries a second on each standby, from each home node.

**Tests.** `HarmTest.noSlotIsLeftWhenAnotherDatabaseTakesTheName`, which failed before, and two in `FormerPrimaryTest`, of code that did not exist.
