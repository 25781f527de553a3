# Rows on a cache's disk

## The problem

With memory for a quarter of Fernway, 20% of reads waited for home, so the p99 was a round trip. A
standby has no such cliff. A restart also lost everything. Both call for rows on the local disk, kept
current from the log.

The disk has three jobs that pull apart: take a whole data set quickly, take 30,000 scattered changes a
second cheaply, and find a few rows in one read.

The store was RocksDB twice over, and is now [a file of blocks](#third-a-file-of-blocks-that-the-loops-can-read). The sections before that one tell of RocksDB, which
e8606f78 still has.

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

### Memory for hot rows

If the plan did not fit, memory took small indexes whole, and otherwise 2 KB around each key whose first
column had lately been read three times from the disk. A full node replaced at most a fiftieth of its rows a
second, so that a scan could not flush them.

A search reads a hundred ranges. One after another from the device they take tens of milliseconds, so helpers
read them side by side once reads are slow. At first each range had a task and a cursor of its own.
Helpers now share a queue, which took the readers' processor time from 132 to 111 µs a range (one run each, on
a busy machine).

### What a miss costs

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

## Third: a file of blocks that the loops can read

The figures from here on are in front of PostgreSQL 18, with no tokens, at 80 ms and 1% loss. The 33M rows take 1,190 MB as pages. The one cache has `--memory 118m` and four cores of a
virtual machine, and the generator has the other four. A memory cgroup, whose limit follows the process's own size, leaves it 118 MB of page cache. There is one write for
eight reads, and each figure is one run of 20 s.

### The roofline

The device reads 4 KB in 60 to 90 µs, which costs the kernel 25 to 80 µs, and it manages 65,000 reads a second. A search reads a hundred ranges, and a tenth of the
reads are searches. So a search that misses takes 1.5 ms of the whole device and 3 ms of a core, whatever the store. At 16,000 reads a second the device could not serve half of them.

No quicker miss would do, then. Searches had to stop missing, and their table takes 400 MB as pages. With RocksDB the threads that read the disk used
two cores at 16,000 reads a second, two thirds of it in `seek`. Its compressed blocks in the page cache were no help, at 30 to 50 µs a range.

So the question became how dense rows can be *while they can still be searched*.

### The design

- **Bit rows.** Neighbouring short entries are laid under each other, and each column of bytes is stored as a base, a step and the few bits that are left. A night takes
  2.8 bytes, where a page takes 22, so the whole table is 49 MB. Any row can be had without the others, and nothing is decompressed to read one.
  Other rows stay plain in memory, and Zstandard halves them on the disk.
- **Event loops read the blocks that are in memory**, with no lock, and hand the query over only if one is missing. A tree never changes, so a reader needs no snapshot to close.
- **Changes wait beside their block's entry** in a shelf of 64 blocks. When a shelf has 192 bytes of them for each block, the most changed block is rewritten. Shelves are read and evicted like blocks,
  so the heap need not grow with the data, which was our objection to the first block file.
- **The file is copied on writing.** A save writes the changed shelves and a root, and another thread syncs and then points to that root. Bulk changes lost their special
  handling, and the simulator now runs the real store over a file that loses and tears writes.

`DiskTimings` on that machine, from the page cache, with 16 MB of memory unless it says otherwise:

| | RocksDB, runs | blocks |
|---|---|---|
| fill, s | **3.3** | 7.8 |
| size, MB: new / after the changes | 82 / 113 | **47 / 48** |
| a change, µs: skewed / even | **6 / 8** | 14 / 13 |
| bytes written for each logged: skewed / even | **1.8 / 4.9** | 5.2 / 6.5 |
| four nights, p50 µs: new / skewed / even | 10 / 27 / 35 | 17 / 17 / 18 |
| the same, p99 | 33 / 85 / 105 | 42 / 36 / 43 |
| file reads for those | 0.9 / 1.9 / 1.9 | **0.8** |
| four nights with the blocks in memory, p50 µs | | **1.6 to 2.5** |

RocksDB writes more cheaply, by a factor of two or three. We took the blocks for the last line, which RocksDB cannot have: it cannot promise that a read will not block.
These rows pack three times worse than the real ones, because their keys and prices keep changing their lengths.

### What each step gained

| at 16,000 reads a second | p99, ms | over 5 ms | what it had shown |
|---|---|---|---|
| blocks, and S3-FIFO to keep them | 10.0 | 4.1% | 28% of the reads of bookings were slow, and 2.5% of profiles. This run's page cache was not capped. |
| a read from the disk passes pending writes | 11.1 | 4.4% | 14% and 11%. Some 5,000 reads a second missed, and the cores were 80% busy. |
| pages for rows that are looked up | 8.1 | 3.0% | A third as many missed. A range still cost 3.5 µs. |
| a block lists its groups apart from their rows | **4.4** | 0.7% | A range costs under 2 µs. |

The new store by itself only took the p99 at 24,000 reads a second from 109 ms to 39, with the generator on the same cores. What was left had little to do with the disk.

- Only the loops checked [imprints](imprints.md). A read that missed therefore waited for the log whenever its table had a pending write. A worker now makes the same check.
- A visitor's profile and bookings are read every few seconds, and their blocks are a hundred times their size. With one clock they would hurry the nights out of memory. Keeping
  their *results* would not do, as we reckoned: the searches' results turn that memory over in two seconds. So a query of a few small ranges leaves them as pages. Results gave up half of their room for that.
- A range took a dozen waits for memory, one after another. It now takes about four.

We were sure that the readers' low priority made the tail, since they waited for a core three times as long as they ran. Switching it every 10 s within one run showed nothing:
the median second had 4.0, 4.0 and 4.4 ms for low, low with preemption, and normal. One earlier pair of runs had seemed to halve the p99.

| p99 in ms, at so many reads a second | 8,000 | 12,000 | 16,000 | 20,000 |
|---|---|---|---|---|
| RocksDB, at 92468ef7 | 8.0 | | 12.1 | |
| **blocks** | **2.7** | 2.9 | **4.4, 4.6, 5.0** | 9.0 |
| every row in memory | | | 1.7 | |

No read went home in any of these. At 16,000 the blocks take some 0.8 of a core more than rows in memory do: most of it in the searches' ranges, and the rest in the misses and the collector.

Our first figure for RocksDB was 23 ms at 8,000, and it misled us. That run kept 3,000 writes a second, so reads after their own writes were 2% of all and set the p99 by themselves. The generator was
also on the cache's cores.

We did not get those figures again on another machine, where up to 4% of the time was stolen. Two runs at 16,000 had a p99 of 7 and 17 ms. In four more, in turn, the median second had about 18 and 11 ms with 0b37b573, and
8 and 10 with a later one. No read went home in the two whole runs. Started under that load together with home, the cache needed 35 to 50 s to clear its backlog, since it has little to spare.

### Against a standby

The standby had the same four cores of a like machine, and a cgroup of 900 MB, which is what the cache's whole process and page cache came to. Of that, 256 MB were shared buffers. It had 32 connections.

| reads a second | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| p99, ms | 20 | 19 | 28 | 60 |

It has no rate with a p99 under 5 ms. A search for one gave up at about 300 reads a second. Three searches in ten need the device, and it reads their pages one after another.

The comparison flatters us in one way. The hot table happens to be narrow numbers. If the searches read a table of text, it would not fit, and they would meet the roofline above. We did not measure such a workload.

### With everything in memory

With `--memory 2000m` at 16,000 reads a second, the p99 was 1.71 ms with a disk and 1.78 without, and the loops used 1.32 and 1.38 cores. The disk's writer took 0.07 of a core, and its
shelves 21 MB. That is one pair. The disk stays off by default all the same, since it puts the database's rows on a machine unencrypted, and only an operator can say where.

### Catching up

Dearer writes show after an absence. A node that had missed 271,000 writes took 7.3 s over them, with its writer busy all the while, and some 900,000 took about 30 s. While a step
has over a thousand changes and memory allows, a shelf now keeps six times as many before it folds any. The 271,000 then took 3.5 s, which is 26 times the rate of 3,000 a second. A long absence outgrows
that allowance, and we expect it to go at the earlier 11 or 12 times. RocksDB was not timed here.

### What went wrong, and what is weak

- The fault check, with 1 MB of memory, grew a file of 500 KB of rows to 4 GB. Two busy shelves did not fit together and were written at each change, and their space was
  reused only after a save. Space that no reader has seen is now free at once, and much waste forces a save. The same check then left 2 to 4 MB.
- Our first way to free such space would have counted a shelf as unseen from when it was written. But readers see it before that, and would have taken its reuse for damage.
- A save writes every shelf that has changed. If writes are spread evenly over far more shelves than change in 15 s, each costs a shelf of up to 20 KB, much as it costs PostgreSQL a page.
  A log of changes would mend that. The root's list is also copied at each step, so a disk is limited to 1 TB. Nothing over 520 MB has been measured.
- The shelves take 3% of the disk's size in memory when all are in use.

`check` now tears, fills and slows down caches' disks too. In front of PostgreSQL, with 1 MB of memory, it broke no promise in 15 faults and 143,000 results. Only the simulator and
a test of the file give a cache a disk from another history.

The machine's power was cut twice under load with every answer checked, once while the disk was filling. Both times it went back to a save and caught up, and none of 719,000 answers was wrong.

## Secondary indexes still have whole rows

The aim was that they should not. We did not build it. Only indexes that are read are held, and Fernway reads
bookings only by user, so keys without rows would make it hold the primary index *as well*. That index by user takes 112 MB of the disk, and the pair would take more. Every row would
also become a read of its own from the device, against the p99 that the disk is there for. What the copy costs
is disk and not memory, which goes to the hot blocks of any index. It would pay for a wide table with many
indexes in use, on a disk that is short.
