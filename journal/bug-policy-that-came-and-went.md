# A site served the row that a short-lived policy hid

**Found by** a tester of the fix for [a catalog that was ahead of its rows](bug-catalog-ahead-of-rows.md). The bug was older than that fix.

**How it showed.** One transaction made a restrictive policy and wrote a secret. Milliseconds later, another blanked it and dropped the policy. A guest never saw the secret in PostgreSQL, but a site gave it.

**Cause.** A heartbeat fell between the two commits, and the look at the catalog came after both. The hash is of the rows' versions, so it shows a row that was changed and put back, but not one that came and went.

| option | against it |
|---|---|
| Withhold guarded tables whenever the relations' tripwire trips | Temporary tables trip it all the time. |
| Hash the catalog in the heartbeat's own transaction | It narrows the gap, and closes nothing. |
| Go by the stream's new description of a table | It comes only for a table that is written, and after each `ANALYZE` too. |
| **Count the dead entries in the index of policies, [as the pool does](what-a-reply-waits-for.md#code-that-came-and-went)** | Chosen. |

**Fix.** `TableTraces` is part of the hash, so such a policy makes the seal start again with a later heartbeat. If the seal cannot wait, it withholds the tables with row-level security. A bare count
could stay equal, if an old entry is removed as a new one comes, or if the entry was there before its commit. So the oldest snapshot, and those who hold a guarded table's lock, count too while there is any such entry.

Roles, and a server with `track_counts` off, [had the same bug](bug-role-changed-and-put-back.md).

**Cost.** Two short statements in each full look, and a few needless readings of the catalog in the minute after a policy has changed.

**Test.** `SteadyMigrationsTest.noSealFallsWithinTheLifeOfAPolicyThatNoLookSaw`, which failed before.
