# A new leader took every table from the sites

**Found by** reading the code for the cause of [1.2M failed reads at full size](surviving-full-size.md#full-size-again). It cost reads, and no answer was wrong.

**How it showed.** After a leader's death at 30,000 commits a second, all sites stalled for 5 s and their reads fell on PostgreSQL. We have no trace of that run, so this is its likely cause and no more.

**Cause.** A new leader read the catalog after its backlog had been written, and could not tell under which catalog those rows were. So once 24 seals' worth had come, about 10 MB, it sealed them with no name leading to any table.
[That was known](backlogs.md#what-is-left) of a long absence. At full size it takes only a second or two.

**Fix.** [A follower reads the catalog in advance](a-follower-that-is-ready.md). If it is the same after the takeover, and that reading is older than the last seal, then it is the backlog's catalog too.

**Test.** `TakeoverTest`. Its two tests of a migration in the backlog show that the tables are still withheld when they must be.

**Still open.** A node that has just restarted has no such reading, and neither has any after a restart of PostgreSQL. `BacklogsTest.noReadsLeaveTheSitesWhileANewLeaderCatchesUp` is still expected to fail.
