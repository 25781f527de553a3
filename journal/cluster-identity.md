# Cluster identity, and disks that cannot be trusted

## The problem

Three slips lost confirmed commits in 0.1.0, each seen with real processes.

- Both followers came back empty, elected each other and took writes into a new, empty database.
- Growing from one replica to three did the same, and the old replica went on alone, because Ratis
  prefers the members in its log to those that it is started with.
- B's folder was copied, C stopped, A and B committed, and B came back on the copy with C. They
  elected a leader without the commit.

The guard of that time, a marker file on a disk that began empty, cannot see an old disk: the copy
has no marker. And it knew founders by an election among empty logs, which two can hold.

## What a replica can know

Nothing on a disk can show that the disk is current, since the proof would be copied with it. Only
other replicas can tell. Viewstamped Replication recovers without a disk by asking a majority of the
others, which with three means both. But it wants them to be in normal operation, so it never
recovers from a power loss of all. We have disks and merely distrust them, so here the others may be
recovering too: a commit is on two disks, and asking all three finds it if either kept it.

A replica can have forgotten three things.

| forgotten | harm | bound |
|---|---|---|
| An acknowledgement | It votes for a candidate without a committed entry. | The entry is on a second replica, so at or below the others' greatest last entry. |
| A vote | It votes twice in a term. | The candidate stored that term before it asked, so it is at or below the others' greatest term. |
| A term | It acknowledges a deposed leader's entries. | The same term. |

So the roll call gives one pair, a term and an entry, and the replica acts as if it had reached it.
There is no state of "recovering" to leave: once its real log has passed the bound, Raft's own rules
are the stricter ones. It may even vote before it has caught up, for a candidate that has all that it
could have acknowledged. That is what lets three replicas elect after a power loss.

## Options

| option | verdict |
|---|---|
| Count a replica's starts, and have the others remember the count | Misses a copy taken while it ran, and a start that the one remaining witness never saw. |
| Notice copies by inode or change time | Misses block snapshots, the usual way in which a disk goes back. |
| No vote until a leader has brought it up to date | After a power loss there is no leader, ever. |
| Use the cluster's id as Ratis's group id | The group names the log's folder and is fixed before the server starts, so an empty replica would start twice and released folders would move. |
| **A roll call at every start** | Chosen. |

These were reasoned through, not built.

## The price, and the pass

With C down, a B that crashes stays out, and the database with it. That cannot be avoided while any
two may go on: A cannot tell "B crashed" from "B and C went on without me, and then B was set back".
B could promise A never to work with C, but then a partition that moves from C to A stops the
database, which seemed the more common event.

For a planned restart there is a sound way out. My first idea had the stopping replica send its
final term and last entry to a survivor. Ratis drops its log's cache on closing, and a message that
arrives late could vouch for a later run. A random pass needs neither: the holder keeps it in memory,
it is written to the folder only after the holder has confirmed it, and any question from that replica
uses it up. There must be one holder only. With two, the replica could rejoin through one, commit, and
come back on a copy through the other.

## What Ratis 3.3.0 does, by its source

- Pausing elections is no guard. It can be asked for only once the server runs, and a paused follower
  that times out becomes a candidate with no election, which resuming does not wake. There is no hook
  on outgoing requests either. So each voter asks the candidate for its bound, and checks it.
- A candidate learns of later terms from the replies to its pre-votes. Refusing those by term would
  leave the best log stuck in an old term, so only real votes are checked for it.
- A candidate with a snapshot discounts votes that report an empty log, so one seed and two empty
  replicas would elect nobody. It counts votes that report nothing, so the filter removes the report.
- The last entry that a leader reports may be only in its memory. A bound taken from it could block
  elections for ever, so the roll is called until the replica has caught up and the least bound counts.

## Founding, growing and rebuilding

All three are one thing: a cluster starts from nothing or from a seed, when all are present and no
leader has written. The first by name picks the id, and nobody goes on until all have recorded it.
That second step is what tells a founder that is slow from a folder restored beside a running
cluster. Folders of 0.1.0 have no id, and agree on one in the same way, among themselves only.

Growing could have used Ratis's change of configuration. A seed was less code, since rebuilding needs
it anyway, and it can be called off. It costs the time to copy the data before writes resume. The
tables have no log of their own, so a seed is made by applying the whole Raft log to a copy of them.

Two lost disks wait even beside a running leader, which may have been deposed without knowing.

## Known limits

- A rebuild keeps the survivor's whole log, with any last entries that were never confirmed. If it was
  a deposed leader, and its successor's clock was behind by more than an election takes, a token of the
  successor's first commits could fall below the lost span and be accepted.
- Ratis keeps the members' addresses in its log, so a replica cannot move to another address without
  a rebuild.
- Two clusters of 0.1.0 look alike until each has first started under a later version.

## Times

Three processes on one busy machine of 32 cores, with an almost empty database. The two versions ran
alternately, three times each. Cells give seconds, including the start of the JVM.

| until ready | 0.1.0 | with the roll call |
|---|---|---|
| A new cluster | 4.14, 3.16, 3.62 | 4.18, 3.77, 4.33 |
| A killed follower | 3.52, 3.25, 3.07 | 3.62, 3.34, 3.36 |
| All three killed | 3.68, 3.51, 3.84 | 3.83, 3.6, 4.1 |
| A rolling restart | 14.27, 13.73, 15.35 | 13.35, 14.31, 14.48 |
| The leader killed, until the next commit | 0.65, 0.70, 0.70 | 0.61, 0.72, 0.73 |

A restart takes 0.1 to 0.3 s longer. The likely cause, not profiled, is that gRPC's client is now
loaded before the first append is taken.
