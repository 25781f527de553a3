# Rows on a cache's disk

## The problem

With memory for a quarter of Fernway, 20% of reads waited for home, so the p99 was a round trip. A
standby has no such cliff. A restart also lost everything. Both call for rows on the local disk, kept
current from the log.

The disk has three jobs that pull apart: take a whole data set quickly, take 30,000 scattered changes a
second cheaply, and find a few rows in one read.

## First: RocksDB against our own blocks in a file

"Time rows in RocksDB against compressed blocks in a file" has both. RocksDB had a key for each row. The
block file had Zstandard blocks of 4 KB, their index in memory, and changes buffered in memory until they
were merged. It had no deletes, snapshots, recovery or reclaiming of space.

The first figures were lost. These are from one rerun of that commit, on a machine at a load of 80 to 140:
7.3M nights, and then 1.8M skewed and 1.8M even changes.

| | RocksDB, a key a row | blocks in a file |
|---|---|---|
| bytes written for each logged, skewed / even | 4.7 / 2.9 | 2.7 / 3.9 |
| size, MB | 91 to 115 | 54, live blocks only |
| four nights from the page cache, p50 / p99 µs | 23 / 62 | 20 / 86 |
| the same from the device | 233 / 1,417 | 80 / 563 |
| file reads for each | 2.6 | 1.0 |

The commit that dropped the block file says that it was no quicker. The rerun bears that out only from the
page cache. From the device it is three times as quick, since it makes one read where RocksDB looks in
several levels. We still keep RocksDB: the file's figures leave out all that makes a store hard, and its
index grows in the heap with the data. If the tail of reads from the device must come down, start here.

## Then: runs of rows inside RocksDB

That comparison timed reads and changes, and missed what mattered most. A key for each row makes *filling*
the disk cost 2 µs a row, which is five minutes of a core at full size, just when a cold node has no CPU to
spare. On real machines compaction still took a whole core three minutes after warming.

Storing whole pages as values would make each change a read and a rewrite. So "Pack a disk's rows in runs,
with the log's changes beside them" does both: 2 KB runs, and changes under their rows' own keys. A run is
stored after its *last* key. One seek then meets the changes and after them the run, so no index of runs
is needed, and the two lie in the same block.

`DiskTimings`, the same data, processor time of the whole process, one run each:

| | a key a row | runs |
|---|---|---|
| fill, s | 15.3 | **2.9** |
| read everything back, s | 2.2 to 2.5 | **0.5** to 0.8 |
| size, MB: new / after the changes | 92 / 90 | 82 / 117 |
| a change, µs: skewed / even | 4.4 / 7.5 | 6.2 / 5.1 |
| bytes written for each logged: skewed / even | 1.7 / 4.9 | 3.1 / 7.0 |
| four nights, p50 µs: new / skewed / even | 11 / 20 / 14 | 13 / 20 / 24 |
| file reads for those | 1.1 / 1.9 / 1.5 | 0.9 / 2.3 / 2.9 |

Runs lose on small reads once most rows have changed, because a reader must walk on to the run. We took
that for a fill five times as cheap. (The first column differs from the table above because these writes go
through the whole writer, and the disk was filled out of order.)

### When to fold

Counting changes for each run would need memory for each run. Instead a change is sampled by its size, and a
sample looks at its run and folds it if it has eight changes or is mostly waste.

We thought of giving each change a key of its own with its timestamp, so that even patches need no read. One
hot row would then leave thousands of deleted keys in the memtable for every reader of its run to step over.

The first test of deletions failed: a deletion is tiny, so it was seldom sampled, and a queue that deletes in
order never comes back to a run that it has emptied. A deletion now counts as its old row, and a fold that
finds deletions goes on backwards.

With 36M nights and 13.5M skewed changes, in processor seconds (30,000 a second is 450 s of them):

| | writer | flushes and compaction | bytes written for each logged |
|---|---|---|---|
| a sample for each 1.5 KB of changes | 71 | 25 | 3.5 |
| one for each 12 KB | 41 | 23 | 2.6 |
| the same, universal compaction | 41 | 21 | 2.6 |
| the same, 8 files in level 0 and levels 4 apart | 44 | 17 | 1.8 |
| that, with each write's keys sorted | 31 | 14 | 1.8 |

We expected compaction to be the cost, and it was the writer. Updates are now sampled at the lower rate, since
they cannot outnumber their run's rows, and keys are sorted. RocksDB's levels are as they were: the other
settings put more files in a read's way, for 1% of a core.

## Memory for hot rows

If the plan does not fit, memory takes small indexes whole, and otherwise 2 KB around each key whose first
column has lately been read three times from the disk. A full node replaces at most a fiftieth of its rows a
second, so that a scan cannot flush them.

A search reads a hundred ranges. One after another from the device they take tens of milliseconds, so helpers
read them side by side once reads are slow. At first each range had a task and a cursor of its own.
Helpers now share a queue, which took the readers' processor time from 132 to 111 µs a range (one run each, on
a busy machine).

## What a miss costs

With memory for a tenth of the rows, no read went home but the p99 was over 30 ms. We counted the reads of the
disk in each query, on one node at 8,000 reads a second. The machine was too busy for its times to mean much.

| | |
|---|---|
| queries that read one range from the disk | 1,900 a second |
| searches that read eight or more, 56 on average | 140 a second, **1.8% of all reads** |
| times that each of those waited for its helpers | 5 |
| file reads for a range; bytes from the device | 1.4; 5 KB |
| the readers' processor time for a range | 118 µs, nearly half of it in the kernel |
| the device, in reads a second: one at a time; 4; 32 | 6,300; 20,000; 84,000 |

So the p99 is about the *median* search that misses. Reads of one range cannot matter to it, nor can the four hand-offs
between threads that every miss makes. We had expected to bring the block file back, but runs already need 1.4 file
reads and not 2.6, so it could save under a third of them.

The five waits came from the look-ahead, which had been made for the processor's cache. It names eight rows first, in
case a limit ends the join, and never looks beyond the current page of hotels. But no limit can end a join that feeds
a sort. "Read all of a sorted join's ranges from the disk at once" names up to 128 of them, across pages. Other joins
begin with eight as before, and so does everything in memory.

Helpers also used to start only when reads averaged 80 µs. Just under that, a hundred in a row take 8 ms. It is now 45.

**The gain is not shown.** There was time for one run of each, with 35 s of warming:

| | p99 of all reads, ms | of searches | the machine's processors waited for the host's, s |
|---|---|---|---|
| before the change | 4.96 | 11 | 19 |
| after it | 89 | 113 | 226 |

The second run cannot be set beside the first: the generator itself was 30 ms late at its p99, against 0.4. Its calm
seconds had a p99 of 5 to 7 ms, which is no better. The readers also used 18 s of CPU against 11, and we cannot say
how much of that was the host's doing. The pair was never repeated on a quiet machine with a real device, so the change
has been taken out again. It is 68137a6a, for whoever can time it.

The first run taught us more. The old figure of over 30 ms had 10 s of warming, and predates a mend to the claiming of
the heap. Now the p99 fell from 15 ms to 5 over about 30 s, as hot rows came into memory, with no change to the disk's code.

On a quiet machine, in front of PostgreSQL, one run with the change had a p99 of 352 ms in its first second and 13 in its fifth. From the
twelfth on, nearly every second had 4 to 6 ms. No read went home. With all rows in memory, a disk cost nothing that one pair of runs could
show: a p99 of 1.54 ms and 2.89 cores with it, and 1.58 ms and 2.88 without.

## Secondary indexes still have whole rows

The aim was that they should not. We did not build it. Only indexes that are read are held, and Fernway reads
bookings only by user, so keys without rows would make it hold the primary index *as well*. Every row would
also become a read of its own from the device, against the p99 that the disk is there for. What the copy costs
is now disk and not memory, which goes to hot pieces of any index. It would pay for a wide table with many
indexes in use, on a disk that is short.
