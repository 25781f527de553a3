# A role that was changed and put back between two looks was missed

**Found by** the engineer who fixed [the short-lived policy](bug-policy-that-came-and-went.md), by reasoning, and shown by the next.

**How it showed.** One transaction took a right from a guest and wrote a secret. Up to 3 ms later, another blanked it and gave the right back. A site 20 ms away was read without pause:

| what came and went | secrets among the site's answers, before | after |
|---|---|---|
| A membership that a restrictive policy names | 94 of 10,223 | 0 of 9,201 |
| The loss of `BYPASSRLS` | not run | 0 of 11,072 |
| The loss of `SUPERUSER`, with `track_counts` off | 71 of 9,177 | 0 of 8,663 |
| A restrictive policy, with `track_counts` off | 46 of 8,624 | 0 of 573, all from PostgreSQL |

We had expected PostgreSQL never to give the secret. In the first three it did, 3 to 16 times in about 17,000 reads: a change of a role locks no table, so a statement can check its rights before the commit and take its
snapshot after. But that needs a statement that straddles the commit. The site gave the secret for as long as the seal stood. An answer that was kept from PostgreSQL during such a moment [outlived it for good](bug-answer-outlived-what-came-and-went.md).

**Cause.** Roles are hashed by value, since only a superuser sees their rows' versions, and a membership that has gone is in no snapshot. The policies' traces are counted by statistics, which `track_counts` turns off.

| option | against it |
|---|---|
| Require `track_counts`, and count index scans | Such a server would lose the whole mirror. |
| Let each heartbeat's connection report a change | Each reports it once, so one change would void three seals' heartbeats. |
| **Count the pages that one connection reads to look every role up again, by `EXPLAIN`** | Chosen. It needs no statistics. |

**Fix.** `RoleTraces` counts such look-ups on the connection that reads the catalog, and the count is part of the hash. A role that is new does not count. The heartbeats ask the same questions only to call for that look.
A change of the memberships counts only if their index also has a dead entry of a role that exists: without that, each new member of a group ended all kept answers.
The first version let the reading connection's own glance ask them too, which wiped out the trace. With `track_counts` off, tables with row-level security are passed through, and no answer of PostgreSQL's is kept beyond a seal,
since a function that came and went cannot be seen either. A policy that came and went now also ends the kept answers of guarded tables.

A tester of this fix then changed passwords 190 times a second, and under 8% of an unrelated table's reads stayed in the site: a seal that could not wait withheld every table for any trace. It now does so only for a
superuser's, or on PostgreSQL 15 for that of a role which inherits. Any other withholds only the tables with row-level security. The questions also left the reading's snapshot, in which a dropped role had counted as changed.

**Cost.** With 20,000 roles, that tester's read after a write took 90 ms, against 40 before, and 260 ms after a temporary table. With 2,000 roles and 1,000 tables with policies the latter was 94 ms, against 38.
A new password, or a membership that is taken from a role which still exists, now ends all kept answers. Each heartbeat looks up every role's name in its process's cache.

**Tests.** `SteadyMigrationsTest.noSealFallsWhileARoleWasOtherwiseThanAnyLookSaw` and `aTableWhosePoliciesCannotBeWatchedIsPassedThrough`, and three more changes in `CatalogChangesTest`.
