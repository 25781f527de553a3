# The commit pipeline

## The problem

One thread has to put 30,000 to 60,000 commits a second in order, a statement sent whole must never
lose a conflict even on one very hot row, and one slow statement must not hold up the rest.

All figures here are from `StoreBenchmark`: random single-row updates of a table of 4 million rows,
on a 32-core virtual machine that other builds were using (load average 12 to 50). They show which
way things go; they are not the product's figures.

## Where statements run

| option | result |
|---|---|
| All on workers, checked afterwards | Reasoned, not built. A worker sees only durable data, so a hot row gets one commit a batch and every other attempt is wasted. |
| Row locks | Reasoned, not built. Locks would be held across a round trip of up to 250 ms, and reads made at caches could not take them. |
| Small ones in the sequencer, over storage plus the batches in flight; large ones on workers | `b887101`. 36,000 to 42,000 commits/s with one replica. The sequencer was saturated at about 24 µs a commit, 39% of it in RocksDB's `get`. |
| **The same, but under load helpers run small ones first, and the sequencer checks them** | `dfe7f73`. 65,000 to 82,000 commits/s with three replicas. |

I had guessed 2 to 5 µs for a `get`; it was nearer 10, mostly cache misses in block indexes. The
helpers change no guarantee: what fails its check runs again in the sequencer, as before. A test sends
1,000 increments of one row at once, and they take fewer than five batches.

"Small" is not predicted. A statement starts with an allowance of 600 rows and is moved to a worker
when that runs out. Sequence values drawn by the abandoned run are reused, or else a first `INSERT` of
1,000 rows would start its ids at several hundred.

## Batches

A batch is sealed when the sequencer's queue has been drained and fewer than two are in flight. With
three replicas at 30,000 commits/s and Ratis's metadata entries off, p50 was 9 ms with one in flight,
5 ms with two and 8 ms with four; the first and last runs met a busier machine, so only "two is
enough" is safe to conclude.

The wait is not the disk. `fdatasync` took 0.35 ms, yet a commit at 1,000 a second took 4.2 ms, and
4.2 ms on tmpfs as well. The profile spreads it over the dozen thread hand-overs of a Ratis round
trip, each of them costly in a virtual machine. At 30,000 a second p99 was 11 to 25 ms here, above the
10 ms aimed for.

RocksDB runs without its own log. Its column families flush together and each entry's index is stored
with its edits, so after a crash the Raft log is replayed from wherever the flush ended.

## Against PostgreSQL

`bench/scripts/compare commits`, on four cores of the same busy machine, gave 13,100 and 13,200
commits/s against PostgreSQL's 10,500 and 11,100: 1.2 times, where the aim is 2. The store was not the
limit. With `pgbench` on the replica's own SQL port, the node's one event loop was 78% busy, half of
that in `sendto` for one reply to each client, while the sequencer was 16% busy and the process used
1.7 of its 4 cores. More would take a second event loop for that port, or clients that come through
caches, whose messages to home share one connection.

## Checking reads made at a cache

The plan was to run such a read again at its label, which needs an undo of the log. It is run on the
present data instead. If nothing in the ranges that it reads now has changed since the label, then a
run at the label would have read the same rows in the same order, and so the same ranges.

The simulator found the hole in a related short cut. Open transactions survive schema changes to
tables that they do not use, and I took "use" from the ranges read. `WHERE k BETWEEN 2 AND 1` reads no
range, so a transaction committed after its table had been dropped. Its statements are now planned
again against the new schema.

## Reads at a past snapshot

Undoing the log from the present cannot pass a bulk commit, which has no old rows. So a RocksDB
snapshot is kept every 100 ms and at each bulk commit or schema change, and the few frames after it
are laid on top.

## Scans

A forwarded search of about 100 ranges took 1.5 ms, and such searches were 78% of the database's time
while sites were cold: each range opened, sought and closed an iterator. A statement now reuses its
iterator (`f20649f`). The iterator's upper bound has to stay, or a scan next to a large deletion walks
through all its tombstones, so the bound is a fixed buffer that is rewritten for each range.

Every index holds whole rows. That costs disk and a write to each index for each update. In return a
fetch of a secondary index, which is how sites warm up, is one scan. Reasoned, not measured.
