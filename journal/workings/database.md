# The built-in database

The module `store` is Tidemark's own database. It runs on one or three home nodes, called replicas here.
Each has RocksDB for its tables, and a Raft log (Apache Ratis) for order and durability. One replica runs the
same code as three. In front of PostgreSQL the same store holds [the mirror](../../docs/design.md#the-mirror), so the sections on
replicas and files apply there too. [Backup and recovery](../../docs/operations.md#recovering-home-nodes) has the commands for operators.

```
write --> sequencer --batch--> Raft log --on a majority's disks--> RocksDB, on every replica
            |    ^                                                   |
            workers                                frames for caches, then the replies
```

## Commits

The **sequencer** is the part of the leader that puts commits in order. It gives each commit the timestamp `max(previous + 1, clock)` and groups commits
into batches. A batch is one Raft entry and one frame of the log. Nothing is confirmed, read or
shipped until its batch is durable, and that includes errors and writes that changed nothing. An idle
leader commits an empty batch about every 50 ms, and one for each group of freshness probes. A follower
learns that a batch is durable from the next one.

Two batches may be on their way at once, or up to six, a millisecond apart, when the replicas are slow
to answer. A busy node sends its writes to the leader together, every half millisecond. A replica
serves its own SQL port from one event loop for each two cores, and four at most.

If the wall clock is set back, timestamps go on at seven eighths of real speed until it catches up.

Writes are serializable, and no row is ever locked. How a transaction runs depends on its size, and on whether
the client [sent it whole](../../docs/reference/built-in.md#transactions) or a statement at a time.

| Transaction | How it runs | After a conflict |
|---|---|---|
| Small (up to 600 rows touched, and 2 ms), sent whole | In the sequencer, or on a helper thread and checked there | Runs again in the sequencer, where it cannot lose |
| One large `UPDATE` or `DELETE`, sent whole | In pieces on up to four threads, on a snapshot | Redoes only the rows that changed meanwhile. Small writes never wait for it. |
| Anything else large, sent whole; index builds | On a worker, on a snapshot | Runs again, while writes to what it reads wait |
| Sent in several parts | Each part on the newest data | `40001` |

A large `UPDATE` or `DELETE` runs in pieces only if it depends on each row alone, has no `RETURNING`, and
sets no unique column. If such a statement is sent by itself between a separate `BEGIN` and `COMMIT`, it also
redoes only the rows that changed. But it then runs on one thread, and gets `40001` if that would alter the
row count that the client was told.

Two such statements that are sent whole take turns if their ranges overlap and they change more than 2,000
rows. Two on different indexes of one table count as overlapping.

Conflicts are found by predicate: the ranges that a statement read, with its filters, and for a
`SELECT` its columns. Reads that a transaction made at a cache are checked from their labels. A schema
change ends only the transactions that use a table that it changed, at home or at a cache, or that change the schema
themselves.

## Large commits

A commit of more than 2,000 index entries or 256 KB is replicated ahead in pieces, between other
commits, and then takes effect with one small entry. If it changes that many rows of a table, caches
get one record that describes the change in place of the rows.

Each replica then *folds* the rows, that is, writes them into RocksDB in the background. Folding pauses while RocksDB is behind
with its flushes or compactions. New pieces wait while 96 MB are unfolded at the leader, or while both
followers have over 200 entries left to apply. So a slow disk or slow followers slow large commits, and
small ones go on. A single slow follower is not waited for: its backlog stays in its Raft log, on disk.

To load quickly, create the indexes first, and run several `COPY`s at once, each in key order and of
up to about a million rows. They conflict only if they hold equal keys.

## Each write at most once

A write's id and outcome are in the batch that commits it, so any later leader answers a repeat with
the first outcome. A write is not started more than 10 s after it was first sent, and its outcome is
kept for longer than that; an older repeat gets `08007`. So does the repeat of a write that was sent
before a restore that the backup does not hold.

An outcome includes the write's result. Results over 1 KB are replicated only up to 4 MB a second. Beyond
that, the leader alone keeps the latest 96 MB of them, so a repeat of such a write gets `08007` if the leader
has changed.

## Replicas

| Event | What happens |
|---|---|
| The leader dies or is cut off | The others elect a new one after 300 to 900 ms. Open transactions get `40001`. The old leader cannot commit, so it can neither close a timestamp nor vouch for freshness. |
| The leader is stopped on purpose | It hands over first. |
| A replica starts | It calls the roll (below), catches up from the log or by snapshot, and answers nothing until then. |
| A replica is far behind | The leader sends its snapshot and then the log, and keeps both while that replica answers. It gives up, and starts again with a new snapshot, at 2 million entries, at 8 GB of log or eight times the snapshot if that is more, or when they take more room than is left on its disk. |
| Less than 128 MB of disk is free | A leader hands over if it can. Otherwise writes get `53000`, "the database's disk is full", while reads go on. Each refusal is recorded, which takes room, so after 100,000 of them writes time out with `08007` instead. Writes resume at 256 MB. |
| A write to disk fails | The replica closes its files and opens them again each second, as after a crash. |

Replicas talk over TCP, with mutual TLS when the cluster has certificates. The set of replicas is
fixed, except that a lone one can [grow to three](../../docs/operations.md#recovering-home-nodes).

### The roll call

A replica that starts cannot tell its own disk from an older copy of it, which would have forgotten
votes and acknowledgements. So it first asks **both** others for their term and their last log entry,
and until they have answered it neither votes nor takes the log. From then on it follows no leader of
an earlier term, and neither gives nor gets a vote in those terms or for a shorter log.

There is one short cut. A replica that is stopped in good order leaves a random number, its *pass*, in its folder and
in the memory of one other replica. If that one is still running, its answer alone is enough, once.

| At the start | What happens |
|---|---|
| All are empty | They found a cluster, and each records its random id. |
| One or more hold the same seed, and the rest are empty | They found a cluster with that data. A seed is what a restore, a rebuild or growing leaves in a folder. |
| Both others answer, and at most one of the three has lost its disk | It joins. |
| Only one answers, and holds its pass | It joins. |
| Otherwise a replica does not answer | It waits. So after a power loss all three must be up, and with one replica down a second that crashes stays out. |
| Two have lost their disks | They wait, since the last commits may have been on those two only. An empty disk counts as lost until it has caught up. |
| The folders belong to different clusters or seeds, or the `--db` lists differ | It waits. Replicas that were already running go on. |

A replica that waits gives the reason in its log, in `/readyz`, and in the errors that clients get.
[Backup and recovery](../../docs/operations.md#recovering-home-nodes) says what to do.

No confirmed commit is lost as long as one of the two disks that took it still has it. Nothing can
notice that both have been set back, that a lone replica's disk has, or that a running machine has
been set back together with its memory. To go back on purpose, restore a backup.

### After a crash

A replica checks its whole Raft log when it starts.

| It finds | What happens |
|---|---|
| A half-written end, or blocks missing after the last entry that it applied | It drops that part, logs a warning and starts. |
| Any other flaw: a wrong checksum, a missing file, or a log that ends before the last entry applied | It does not start. It names the file and the place, and changes nothing there. |

Move a damaged replica's folder aside. Start it empty if the other two are well, and otherwise restore
a backup. `tidemark rebuild` refuses a damaged log too.

The record of the last entry applied is synced each second. So if a disk loses power and also loses
what it had synced in that second, it looks like a half-written end. Three replicas survive that on
one disk; a lone replica loses those commits.

## Files

Only the replica's user can enter the folders that hold rows.

| Path | Holds | Size |
|---|---|---|
| `FORMAT` | The version of everything below. An older one is raised at the first start, and an unknown one is refused. | |
| `CLUSTER` | The id of the cluster, what it started from, and the names of its replicas | |
| `JOINING` | Nothing. It is there until a replica that began empty has caught up. | |
| `PASS` | The pass from the last orderly stop | |
| `ROSTER` | The nodes that have reported, [for the status page](../../docs/operations.md#restarting-and-upgrading). A replica starts without it, or with a damaged one. | A line of JSON for each node |
| `restored/` | A seed, which replaces all data at the next start | |
| `state/` | Tables, and the log for caches | Every index holds whole rows, compressed. The log is kept for [up to six hours](../../docs/operations.md#restarting-and-upgrading). |
| `raft/*/current/` | The Raft log, the only file synced for a commit | Cut every 128 MB, or 768 MB while a replica is away, and later while one [catches up](#replicas) |
| `raft/*/applied` | The last entry applied | |
| `raft/*/tmp/` | A snapshot that is arriving. One that broke off is deleted when the next begins, or at a start. | |
| `raft/*/sm/` | The last snapshot | Hard links into `state/`; renewed when it alone holds 256 MB |
| `ballast` | Nothing. It is deleted when the disk runs low. | 64 MB |

## Limits

| | Limit | Beyond it |
|---|---|---|
| Memory of one transaction, `COPY` or index build | A quarter of the heap. Each row takes its own size plus about 110 bytes in each index that is written: some 7 million short rows for each GB allowed. In a lone `UPDATE` or `DELETE` of most rows in its ranges, each takes only its size and its key's. | `54000` |
| Memory of all large transactions | A quarter as much again | `53000` |
| A row | 8 MB | `54000` |
| Results of one message of statements that write | 64 MB | `54000` |
| Running time | 60 s for a read or each page of it, 10 minutes for a write | `57014` |
| An idle open transaction | 60 s | `40001` |
| Age of a pinned snapshot | 30 s; less during a load | `40001` |
| Writes waiting | 65,536, or 256 MB, of which writes over 64 KB may take 192 | `53000` |
| Open transactions | 20,000, of which 1,024 large. Once the small ones hold 64 MB, any further one over 4 KB counts as large. | `53000` |
| Bulk statements waiting their turn | 64 | `53000` |
| Reads waiting | 32,768, or [less if they would wait long](overload.md) | `53000` |
