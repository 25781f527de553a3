# Attempts at six bugs that stay open

None loses data or gives a wrong answer. Each has a test that is expected to fail. The experiments on PostgreSQL ran once, on version 18, as the database's owner with `REPLICATION`.

## A slot that nobody can drop

The slot holds WAL while every home node is down, and [for good if the role loses its right meanwhile](bug-slot-of-a-role-without-replication.md). A temporary slot had been refused because each new leader would lose it.
So we tried a chain: each home node keeps a temporary copy of the leader's slot, and the last one goes with the last node.

Another session could indeed copy a temporary slot. But a restart of PostgreSQL left none, and PostgreSQL refused to let a standby inherit one. Every restart and failover would then send all reads to PostgreSQL until every table
had been compared, which harms it more often than the slot does. The role could set neither `max_slot_wal_keep_size` nor `idle_replication_slot_timeout`.

The tests are `HarmTest.anUnlimitedSlotStaysWhileNoHomeNodeRuns` and `aRoleThatLosesReplicationWhileHomeIsDownLeavesItsSlot`.

## Migrations over a direct connection

| Attempt | Result |
|---|---|
| A publication that publishes no kind of change | `SET UNLOGGED` was still refused. |
| An event trigger that unpublishes first | Only a superuser may make one. |
| Publishing a whole schema | `SET UNLOGGED` passed. But it needs a superuser too, and an `UPDATE` of a table without a key in that schema then failed, which is worse. |

The test is `HarmTest.aTableMayBecomeUnloggedOverADirectConnection`.

## A busy table that is not published

[The sender decodes its rows anyway](backlogs.md#a-table-that-outruns-the-stream). We looked for a way to make it skip them, with a million unpublished rows in commits of 20, and one published row after them.

| Way of reading | Time | The published row |
|---|---|---|
| Protocol 1 | 0.44 and 0.45 s | came |
| Protocol 2 with streaming, as home reads | 0.45 s | came |
| Protocol 4, parallel, with `origin` none | 0.57 s | came |
| `pg_replication_slot_advance` | 0.15 s | was lost |

Only advancing is quicker, and it skips every table's changes alike. These times are of the SQL functions, on WAL in memory. They give over two million rows a second, so the 500,000 that outran a live stream on a
full machine are not PostgreSQL's limit everywhere. We have not explained that gap, and it is the next thing to measure.

The test is `LaggingMigrationsTest.theRowsOfAnUnpublishedTableCostTheStreamNothing`.

## Two live replicas of the built-in database

**After a crash.** We let a majority's answers end the roll call. The crashed replica then came back with the third down, but `anOldDiskAndALaggingReplicaWaitForTheThird` failed: two replicas that both lack a confirmed commit no longer waited.
[The two cases look alike](cluster-identity.md#the-price-and-the-pass), so it was taken back. The test is `ClusterIdentityTest.withOneReplicaDownAnotherThatHasCrashedWaitsForIt`.

**After a leap of the clock.** It ends in the same roll call, so that attempt fails for it too. A narrower proof seems possible and was not built: replicas would note each other's elapsed time as they run, and one whose
elapsed time has lost nothing against a peer that has not leapt cannot have been resumed. Comparing wall clocks after the leap proves nothing, since they need not have agreed before.
The test is `ReplicationTest.withOneReplicaDownAnothersClockMayBeSetForward`.

**A copy that stalls.** We raised [Ratis's limit](bug-copy-starts-again.md) from 3 s to 30 s. Both tests of a replacement that we ran then timed out, one of them with no stall at all, which fits the leader
saying nothing to a returning replica for that long. It was taken back. A real fix has the replica fetch the files itself and keep those that it has, which was not built. The test is `ReplicationTest.aCopyThatIsCutOffGoesOnWhereItStopped`.
