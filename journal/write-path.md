# The mirror's write path

## The problem

Three home nodes followed 40,000 commits a second of one row, but only 4,100 of ten. A home node took twice
PostgreSQL's disk for wide rows, and a first copy ran at a few tens of megabytes a second.

The table in what follows has 4M rows of about 60 bytes and four indexes. Of the rows that are written, 80% are
updates that move no key, spread evenly, and 20% are inserts. The wide table has rows of 520 bytes and five indexes.

## The roofline

PostgreSQL sends the stream from one process, so nothing can follow faster than that process decodes and sends.
This is `pg_recvlogical` on PostgreSQL 18, reading a backlog over loopback TCP with the mirror's options, twice each, on a shared machine:

| rows in a commit | commits a second | rows a second | the sender's µs a row |
|---|---|---|---|
| 1 | 41,000 and 44,000 | the same | 23 to 25 |
| 4 | 20,000 and 21,000 | 81,000 and 83,000 | 12 |
| 10 | 8,900 and 9,700 | 89,000 and 97,000 | 10 to 11 |

On a quiet machine of 32 cores, six runs gave 28,000 to 37,000 commits of one row, and 62,000 to 92,000 rows in commits of ten.

About half of that is a packet for each message. When its reader stays a little behind, as `FloodDelay` has home do in a flood, the
sender took 10 µs for a commit of one row and 5 µs a row in commits of ten. So the true ceiling is about 200,000 rows a second. **No
thread of home's may take more than 5 µs a row, and a leader of eight cores no more than 40 µs in all.**

This is where 00d04479 spent its time at 4,100 commits of ten, in µs of processor a row:

| stage | thread | leader | follower | |
|---|---|---|---|---|
| Reading the stream | one | 2.2 | | |
| Sealing | one | **13.1** | | 56% in RocksDB's `get`, 9% on keys, 7% decoding |
| Raft's log and applying | one each | **14.8** | 13.4 | 77% in inserts, mostly cache misses in the skip list. The log is a tenth. |
| gRPC | two | 1.0 | 1.2 | |
| Flushing and compacting | several | 17.8 | 17.3 | 2,600 bytes written for each row |
| Feeding the site | two | 3.0 | | |
| In all | | 57 | 35 | |

A cache took 36 µs a row: 16 in its one disk writer, 5 in its log's thread and 8 in the collector.

## The options

The micro-benchmarks used RocksDB 11.8 with the store's settings, and batches of 2,000 rows under four indexes.

### Inserts

| way | wall µs a key | processor µs a key |
|---|---|---|
| As it was: one thread, in any order | 3.2 | 3.2 |
| Sorted | 2.1 | 2.1 |
| Sorted, on four threads | 1.05 | 2.2 |
| And `unordered_write` | 0.67 | 2.2 |
| **And a hint for each batch** | **0.55** | **1.8** |
| And a memtable of 16 MB, not 64 | 0.31 | 0.9 |
| Huge pages for the memtable | 0.60 | 1.9 |

Building the batch through JNI is 0.2 µs of each, so writing its bytes in Java would gain little. The small memtable fits the processor's cache, but
makes four times the files, which compaction or every scan pays for. It was left.

Several threads' edits are not atomic, and the store has no write-ahead log of its own. Replaying Raft's entry would mend that, but then the state would be right only together
with the log, which [a mirror without Raft](#a-mirror-that-goes-on-with-any-one-node) will not have. So the first edit of a batch records its progress and all its rows as one value. The threads then
insert the rows, and a last edit deletes the value. A start that finds it finishes the job. The built-in database keeps its one atomic edit and RocksDB's ordered writes.

### Old rows

| way | µs a key, rows outgrow the block cache | they fit |
|---|---|---|
| `get` | 5.6 | 3.4 to 3.9 |
| `multiGet` of 250 sorted keys | 5.8, or 4.4 without filling the cache | 3.0 |
| The same with zstd in place of LZ4 | 11.9 | |
| A scan, for comparison | 0.25 | 0.22 |

We expected batching to be the cure, and it is not: scattered keys share no block. Java's `multiGetAsList` also reports a failed read as a missing row, unless the failure is
a bad checksum, and the seal would then log an update as an insert. So the keys are sorted, and looked up one by one in slices of 96, on twice as many threads as cores, since a look-up may wait for the disk.
`REPLICA IDENTITY FULL` would remove the look-up, but doubles what the one sender has to send, and that is the ceiling.

### What secondary indexes hold

See [references](references.md). A wide row is stored once, and a narrow one from its first update on.

### Not sending what followers can derive

A listed change's writes follow from its record in the frame. Raft's log and gRPC cost a node about 2.5 µs a row for both together, and the writes are now under half of the bytes. Deriving them would save about 1 µs,
and each follower would then decode and sort for itself, which costs more than that, on the thread that applies. Not built.

### Pipelining

Sealing, replication and applying already overlap, with up to 16 batches on their way. What was serial was the inside of the first and the last.

### Compaction and compression

4M rows were loaded in batches, and 2M more changes made. One run each, on a busy machine:

| setting | loading: background µs a row, and bytes written for each flushed | size, MB |
|---|---|---|
| As it was: compact level 0 at two files | 10.3 and 4.0 | 1,191 |
| At four | 6.2 and 2.8 | 1,192 |
| At eight | 6.4 and 2.9 | 1,191 |
| At four, with a first level of 64 MB | 10.9 and 4.8 | 1,190 |
| At four, with files cut at each index | 6.3 and 2.7 | 1,191 |
| Universal compaction | 8.8 and 3.4 | 1,191 |
| At four, with zstd in the last level | 8.8 and 3.1 | 896 |

The changes took 1 to 7.5 µs a row, by whether a large compaction happened to fall within so short a run, so they decide nothing. zstd saves a quarter of the disk and doubles
each look-up of an old row. References meet the target for the disk without it.

### The first copy

A copy costs by the entry and not by the byte: about 3 µs on each node, for the insert, the flush and its compactions. We estimate 1.5 µs for files that are sorted beforehand and
ingested. That is the only way to 150 MB/s of narrow rows, counting their indexes, which is 3M entries a second. See [what is next](#what-is-next).

## What each change gained

On a quiet machine of 32 cores, PostgreSQL had ten, the leader eight, the two followers eight together, and a cache 250 ms away three. Each rate ran for 7 s, after the
lower ones. A rate *holds* if the mirror's lag ends under 0.6 s and the site answers 99% of its reads. Staleness is what a reader at the site saw, so it includes 125 ms of link.

Each row adds one change to the row above, and is one run. The first is the range of three runs, with a longer ladder of rates. The host was busy during the three marked ones, so trust their processor times more than their rates.

| build | sealer, µs a row | Raft's threads | at 83,000 rows a second: staleness, p50 / p99 in ms | most rows a second that held | first copy, rows a second |
|---|---|---|---|---|---|
| 00d04479 | 10.9 to 11.3 | 12.7 to 13.9 | 700 to 910 / 930 to 1,220 | 81,000 | 70,000 to 100,000 |
| Look-ups on several threads* | 6.2 | 13.5 | 976 / 1,636 | under 83,000 | 88,000 |
| Sorted inserts on several threads* | 6.8 | 4.2 | 1,216 / 1,750 | 83,000 | 210,000 |
| References* | 7.0 | 3.9 | 224 / 785 | see below | 237,000 |
| Frames pushed up to 2 MB, and a copy's writes made outside its lock | 5.0 | 3.4 | 188 / 213 | 173,000 | 268,000 |
| A seal every 10 ms, also while a few heartbeats wait | 5.7 | 4.4 | 177 / 196 | 145,000 | 265,000 |
| Compaction at four files | 6.9 | 4.9 | 182 / 228 | 145,000 | 250,000 |

- The look-ups alone gained nothing, since the applier was as slow. The leader's and a follower's whole time at that rate fell from 57 to 69 and 31 to 44 µs a row to 40 to 55 and 26 to 29.
- In the run with references, the cache left a third of its reads to home, although the mirror was only 0.06 s behind, and that ended the run. We did not find out why. We saw the same on an
  overloaded machine, after the mirror had been seconds behind. A seal of over 8 MB, as after a stall, is logged in outline and has sites drop rows, which would explain it.
- **We had not expected the size of a frame to matter most.** With the mirror 0.08 s behind, the site was 1.2 s stale: every frame was over 240 KB, and was fetched a round trip later. A first version pushed a frame only if it was that small
  once compressed. In three runs it held 141,000 rows a second, but with a median staleness of 0.96 to 1.2 s. At that rate the median is now 0.23 to 0.33 s.
- Pushing large frames as live messages was wrong. The link paces them, small frames overtook them, and the relay fetched the gap, so each crossed twice: 11.4 MB where 6.0 were needed. One that is too
  large for a parcel now goes reliably, and answers those fetches. The figures above are from before that.
- The shorter period costs the sealer about a tenth more, and may be why 174,000 did not hold. It takes the staleness beyond the link from 18 / 34 to 12 / 24 ms at 3,000 commits a second, and from 51 / 96 to 21 to 25 / 33 to 37 ms at 30,000.
  Those include up to 3 ms of the reader's own polling. PostgreSQL pays for 50 more heartbeats a second, of about 0.5 ms each.
- Compaction at four files does not show in so short a run. It rests on the micro-benchmark.
- In the three runs of that first version, commits of one row held at 80,000 a second, the most that was tried, with a lag of 0.06 to 0.28 s. 00d04479 had 0.45 to 0.89 s.

With only three cores for the leader and three for both followers, on a shared machine, the last build followed 8,100 commits of ten a second and not 9,300, in one run. The 4,100 of the problem had the same cores.

### At 21 GB

The wide table had 32M rows with random primary keys, in 21.5 GB with its indexes. One home node had eight cores and a `memory` of 1 GB. **The first copy is still far from 150 MB/s, and slows as it goes.** In one run it began at
about 85 MB/s and had fallen to 45 when the run's time was up, at 229 s and 60% of the rows. Compaction took 34 of the node's 58 µs a row, and the node had written 74 GB to store 9.7. That is 0.75 times
PostgreSQL's share, with compactions still owed. Keys in random order make every flush overlap every level, which the small tables had hidden. We have no figure for following or comparing a served table of that size.

## A mirror that goes on with any one node

This was the first design. [What was built](a-mirror-without-a-quorum.md) differs. A mirror needs no quorum to be safe, since PostgreSQL gives its slot to one connection at a time, and a seal needs its heartbeat back through that slot.

| way | for | against |
|---|---|---|
| Keep Raft, and let a lone survivor found a new group | One scheme of replication | Ratis knows its members by address, so every replacement and every return is a change of configuration. Two groups can exist at once, and only the slot tells which counts, so the slot is the election anyway. |
| **The slot is the election** | Any one node is enough, and membership is free | A second scheme behind `ReplicatedLog` |

Raft is no longer in the way of the rate, so speed does not decide. It costs each seal 1 to 2 ms and a sync, writes each copied byte once more, and forces a flush at every 128 MB.
We would take the second way, like this:

1. The holder of the slot leads. It sends each entry to the followers that are in step, and drops one that is silent for 300 ms. It applies an entry, and so gives the sites its frame, once all of those have it.
2. No node keeps a log on disk. The store shows a prefix of whole batches after any crash, with or without a log. PostgreSQL's WAL is the log: the slot is confirmed only as far as
   every node in step has *flushed*, and each flushes at least every 10 s. A stream can start at any later anchor, so `Sealer.rejoin` stays as it is.
3. A follower in step takes the slot as soon as it is free, and goes on in a new epoch that covers all that any site has. Any other node waits 10 s. If it then leads from an older state, it needs no comparison as long as the slot has not passed its anchor,
   but it seals the same commits differently, so the epochs make the sites start cold.
4. A follower catches up from a ring of recent entries in the leader's memory, if its last entry is of the leader's epochs, and otherwise from a checkpoint. It answers nothing from its rows until it is in step.

`Intake`, `Applier` and the entries need no change for this. Ingested files fit it better than they fit Raft, since a checkpoint is already how rows reach a node that lacks them.

## Five sites

These have commits of four rows, 2M rows, one cache and 1,000 reads a second at each site, and 1% loss. [Backlogs](backlogs.md) and [the first copy](first-copy.md) have entries of their own.

### A cache's disk

Rewriting a block costs about 60 µs, and can take in some 28 changes, so the floor is 2 to 3 µs for each index. The writer took 7, for two reasons that we had not expected:

- A step counted as hurried only from its thousandth change. Each of the first thousand found its shelf over the usual allowance, and folded a block.
- A save retires the shelves that it writes, and that much waste called for the next save.

Changes now gather by shelf, the hurry lasts through a lull, a save must free more than it writes, and three helpers share the packing. Each is one run with two indexes held, and we did not time the four apart.

| commits a second | the writer's µs a row, before | after | its helpers' | MB written a second, before | after |
|---|---|---|---|---|---|
| 3,000 | 23 | 8 | none | 15 | 1 |
| 15,000 | 15 | 5.6 | 6 | 79 | 24 |
| 30,000 | it fell behind | 4.5 | 3.5 | | 35 |

### The other changes

| change | by itself |
|---|---|
| A frame of 16 KB or more is compressed once for all sites | With early seals, the leader's protocol thread fell from 0.63 to 0.69 of a core to 0.21 at 30,000, although the table was given up for 4 of those 14 s. |
| Each slice of a seal encodes its own records and gathers its own writes | The sealer went from 6.7 to 5.3 µs a row, together with the next change, in one run each on a busy machine. Without that it takes 4.5 on a quiet one. |
| Decoding on every core from 1,000 rows | Taken back. On a full machine its threads waited three times as long as they ran. |
| A site's stream saves up unused intervals | Not timed by itself. Seals 10 ms apart each used to wait for a part of the next interval. |
| A flood is delayed by what fills the socket's buffer, and not by 25 ms | The sender took 6.4 µs a row against 6.2, at 22,000. With no delay it took 11.8 against 8.6 to 9.9, at 15,000. |

### Together

Three alternate runs of each on a quiet machine of 32 cores, with nothing pinned. Staleness is beyond the link's 125 ms, in ms.

| commits a second | before: p50 / p99 | after | reads' p99, after |
|---|---|---|---|
| 3,000 | 10 to 14 / 32 to 38 | 6 to 10 / 23 to 27 | 2 to 3 ms |
| 15,000 | 47 to 60 / 300 to 525 | 31 to 34 / 72 to 95 | 4 ms |
| 30,000 | reads left the sites | reads left the sites | |

**Five sites at 30,000 do not fit this machine,** which had 26 cores busy and every thread waiting. With eight cores each for PostgreSQL and the leader, and no disks, PostgreSQL made only 24,000 to 27,000 on a host that took cores away.
The median staleness was then 0.22 to 0.28 s against 1.1 to 1.4 before. After 40 s the lag rose to 1.9 s, home was serving fetches, and 136 reads were refused at one site. We do not know why.

One site with a disk held 30,000 in two runs of 8 s, with a p99 of 3 and 4 ms and a staleness of 32 to 38 / 58 to 187. These were the busiest threads:

| thread | cores | full at, rows a second |
|---|---|---|
| PostgreSQL's sender | 0.87 to 0.90 | about 140,000 |
| The sealer | 0.55 | 220,000, less its waits for the crew |
| A cache's disk writer | 0.53 | 225,000, likewise |
| A cache's log | 0.47 | 255,000 |
| The applier | 0.30 | 400,000, likewise |

So the sender is the limit on this hardware, and twice these writes are beyond it.

## What is next

1. **Staleness at the tail** is still over 20 ms. At 15,000 commits a second the flood's delay is most of the median, although the sender could do without it there.
2. **Look-ups for a fetch on several threads,** when they wait for the disk. See [references](references.md#what-it-costs).
3. **Home's own recent log,** for its kept results, took a sixth of the protocol thread, and goes on for good after one query.
4. **A cache keeps 16 MB of log for its neighbours,** and serves as much a second, which is less than the log's rate at 30,000. Only sites of one cache have been tried.
