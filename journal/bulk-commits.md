# Bulk commits

## The problem

One `UPDATE` of 300,000 rows takes about a second, and in that second thousands of small writes hit
the same rows. Checked like any other transaction it would never commit. Written as one Raft entry and
one RocksDB batch it would stop all other commits, and the frames that keep every site fresh, for as
long as that took. Loads have the second problem too.

Figures are from `StoreBenchmark` with one replica, on a 32-core virtual machine that other builds
were saturating (load average 50 to 75). Small writes ran at 10,000 a second, all on the updated rows.

## Not starving

Both ways are built, since the second does not suit every statement. Two runs of each, alternately:

| option | the `UPDATE` | p99 of the small writes |
|---|---|---|
| Run, lose, reserve what was read, and run again while conflicting writes wait (`reserving=300000`) | 1.9 and 2.2 s | 1,113 and 1,175 ms |
| **Run once, then redo the statement on just the rows that changed** (`bulk=300000`) | 1.2 and 1.2 s | 41 and 22 ms |

The redo goes in rounds, each over the commits made during the one before, until the rest is small
enough for the sequencer. It is exact: a row that a small write moved into or out of the `WHERE` is
gained or lost, and the row count follows. A seeded test races such statements with small writes,
crashes and failovers, and replays the commits one by one to the same answers and tables.

Ten times the rows took nine times as long: 7.8 and 8.2 s, against 0.75 to 0.98 s in the same run,
with the small writes' p99 at 32 and 53 ms.

## Ten times the size, every ten seconds

One update of 3 million rows took 8 s, and under traffic more than the 10 s between them. Then the next
had started on a snapshot without it, did all its work, lost, and ran again, so once behind they never
caught up. Both halves were changed (`c05747a`).

**Cheaper.** The general path gathers all old and new rows, and then puts each in a tree. A statement of
each row by itself needs neither. Run over an empty table it names its ranges, and no row outside them
can matter to it, or caching its like would be unsound. The samples kept for layouts cut those ranges
into pieces of some 16,000 rows. Four threads rewrite and pack them, and the packed runs are merged,
mostly by passing whole chunks on.

**In turn.** Statements whose ranges overlap wait in a line of 64. Which ones are large is not known up
front: a scan of the whole table may change five rows, and should not wait behind a bulk update that it
does not disturb. So one that finds the turn taken runs anyway, and joins the line when it has changed
over 2,000 rows. Refusing large updates outright was the other way; it was not needed. Carrying one bulk
update past another, row by row, would cost as much as running it again (reasoned).

A whole cluster on seven cores, under the bulk scenario with one far node; one run of each:

| | before | after |
|---|---|---|
| one update of 300,000 rows, s | 1.0 (0.84-1.16) | 0.39 (0.35-0.51) |
| one of 3,000,000, s | 8.2 (7.7-8.9) | 3.2 (2.7-3.6) |
| rise in live heap for each, MB | 38, 385 | 24, 188 |
| twelve of those, 10 s apart: committed | 8 | 12 |
| their median and worst, s | 30, 53 | 4.3, 4.8 |
| p99 of other commits, ms | 459 | 29 |
| database resident, GiB | 10.5 | 7.4 |

The first three rows are from the replica alone, and its times are of three runs. About 40% of what remains is
RocksDB's iterator, and a quarter the small tree of each piece.

## Not stalling

The rows are sorted, packed and sent ahead, one 256 KB chunk to a batch, and the commit names them.
Each replica must then show them all at once:

| option | |
|---|---|
| One RocksDB batch | About 0.7 µs a row on the applying thread, by the folder's measured cost: 200 ms for 300,000 rows and 2 s for ten times that. |
| Build an SST file and ingest it | Reasoned, not built. An overlap with the memtable forces a flush while writes wait, and the file becomes durable ahead of the unflushed edits before it. |
| **Lay the packed rows over storage, and fold them in behind** | Chosen. The commit costs nothing, and reads pay one more binary search for as long as folding takes. |

The catch is a small write to a row that is not folded yet: it must win over the layer above it. It
marks that row with its timestamp, so older snapshots still see the layer, newer ones look beneath, and
the folder skips it. Chunks and marks are stored with the entries that bring them, so a checkpoint or a
crash at any moment needs no special care.

## Loads

Each loaded row reads its own key, to check uniqueness. Keeping millions of ranges is too dear, and
merging them into one would make parallel loads with interleaved keys abort each other. So each is
kept as a 64-bit hash, and later commits are looked up in that set.

Those checks were also half of the workers' time, 4.8 µs a row in all. Rows mostly come in order, so
one look ahead now finds the next stored key and vouches for everything before it: 2.5 µs a row. Eight
loaders then reached 1.08 million rows a second over 40 million rows, and 0.87 million in a shorter run.
The one folding thread is the next limit, at 0.6 to 0.8 µs a row.

A load beside others was once seen to spin for minutes in that look ahead. A seek steps over every key
that is newer than its snapshot, and the look has no upper bound, so each can cross millions of rows that
other loads have added. Looking now has a budget of 2 µs a row (`b9017d0`). The cause is reasoned from a
thread dump; the hang was not reproduced.

## Describing the change

Caches get ranges that cover the changed keys, cut where neighbouring keys share the shortest prefix.
My first version cut at every gap of a given prefix length or at none. Small integers have short
encodings, so ids 1 to 255 alone used up the allowance, and `id < 1500 OR id >= 8500` came out as one
range. Consecutive keys are no longer candidates.

## What is left

An index on an existing table is built in memory like any other transaction, so it is bounded by the
same limit, and writes to that table wait during its second run. Streaming it to storage under an id
that no catalog has yet would lift the limit; that is not built.
