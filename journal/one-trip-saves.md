# A save in one round trip

**The problem.** [Whole pages](whole-pages.md) showed that every load-and-save took two round trips: 320 ms at 150 ms from
home, in Django, in Sequelize and in `bench pages`, against 154 to 169 ms beside a standby. No test of single statements
had shown it, since the benchmark's writes are blind. Nearly all of those rows had not changed for minutes.

**Why the site cannot do better.** To judge a read, it needs a position that home gave after the read came. With no common
clock that takes a round trip, and the save leaves a millisecond after its load. So the save is at home while the site is
still half a trip from knowing. Only home can decide in time.

| Option | Trips | Why not, or why |
|---|---|---|
| The site judges, before the write runs or after | 2 | It is the fallback. |
| Send the reads' ranges home | 1 | [Turned down before](stale-saves-by-log-and-probe.md#the-design): a search has hundreds, and home would need a second resolver. |
| Compare the row's `xmin` with the seal's snapshot | 1 | It needs a query for each write, which [costs about 1 ms](the-probe.md#what-it-costs), and rights that the writer may lack. |
| Search the kept frames for the key | 1 | At 30,000 commits a second, each save would decode thousands of records. |
| **Ask whether the write's own keys have changed at all** | 1 | Chosen. It needs no ranges, and judges no read. |

Only the first and the last were built.

**The design.** A read can be wrong about a row only if the row changed after the read's label. So a lone update by key
carries its keys, and the lowest label among all the cache's unresolved reads. The gateway takes the write's position as
before, and waits for its own mirror to reach that. If neither the keys nor the catalog have changed since the label, the
write's rows are spared, just as if its imprint had met no read. Rows that are already known to be stale are still sought,
and a trigger's changes still go back to the site. Home never refuses anything by this. Any doubt sends the question to the site:
a gap, another epoch, a bulk change, a shared slot, or a log that takes over 50 ms.

`RowStamps` keeps 2 MB of hashed stamps. It holds up to 1 MB of frames undecoded until a save asks, so a cluster with no
such saves decodes nothing. Only the first write of a pipeline asks, since each would wait for a seal, and one trip to the
site does for all.

**A wrong guess.** The first version compared the history's id, and cleared nothing. A cache knows its log by a name of its
own, and between nodes a timestamp travels with an epoch.

**What it gains by itself.** In the simulator, the save of an unchanged row takes under 1.1 round trips, in every form of
statement and on either connection. It took two before. Real processes [agree](whole-pages.md). We have yet to measure what the
stamps cost a busy home node.

**What is left.** A `DELETE`, an upsert, an insert after a read that found nothing, and an update of a row that has just
changed still take two trips. So does every save for a round trip after any migration or bulk change, in any table.

**Tests.** `WatchedRowsTest` times the save in the simulator, and holds home's log back past a missed commit. Its two earlier
stories now stall that log too, or they would no longer reach the second trip. The planted `postgres-changed-row-cleared`
loses an update in seed 6.
