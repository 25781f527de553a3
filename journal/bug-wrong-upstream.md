# A replacement with the wrong `postgres` setting spoiled the cluster

**Found by** a tester of the operator's tools.

**How it showed.** A home node was replaced with an empty folder, and its new file had a stray `postgres` line, or lacked
one. It joined and became ready. Once it led, it either wrote a mirror's catalog over the built-in database, beyond any
rebuild, or went on proving that a frozen mirror was fresh.

**Cause.** Only a node's own folder was checked against its setting, and an empty folder fits both. The roll call
compared lists and cluster ids, and nothing else.

**Fix.** Each replica's standing names its source: none, or a database and its hosts. One that differs from another
takes no part, and says so. The pass that an orderly stop leaves used to skip every comparison, so it now counts only if
its holder agrees too, and it is left only with a replica that takes part.

## When two URLs are the same PostgreSQL

| Rule | Verdict |
|---|---|
| Equal text | Adding a standby to the list could not be done node by node, and `localhost` on PostgreSQL's own machine would be refused. |
| PostgreSQL's system identifier | A staging server that was restored from production's backup has the same one. And no home node could start while PostgreSQL is down. |
| **The same database name, and a host in common; failing that, the same running server** | Chosen. |

Only lists with no host in common make the nodes ask PostgreSQL, for the time at which it started. They wait until it
answers. One name that leads to different servers from different machines is not noticed.

**Cost.** Moving to a PostgreSQL that shares no host with the old URL stops home until all three nodes have the new one.

**Tests.** `ClusterIdentityTest.aReplacementWithAStrayUpstreamIsKeptOut` and
`mirrorsMustLeadToOneDatabaseEvenAfterAnOrderlyStop`.
