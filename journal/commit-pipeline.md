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

That holds only while replicas answer at once. With each follower's reply delayed by 2.6 ms, as on our
separate machines, a commit waits for a free place for a good part of a round trip. At 10,000 commits/s,
four samples of 5 s each, on a busy machine:

| in flight | p50, ms | p90, ms |
|---|---|---|
| two | 7.1 to 9.0 | 9.1 to 11.5 |
| six | 4.9 to 5.9 | 6.5 to 7.9 |
| **two, and up to six if a millisecond apart** (`97d416a`) | 4.9 to 5.3 | 5.7 to 6.3 |

The spacing also keeps batches from multiplying where replicas are near. A batch costs a replica
roughly half a millisecond of CPU in wake-ups, whatever it holds. What else a commit waits for is in
[replication](replication.md#the-tail-of-a-commit).

On those machines the leader could handle only about 40,000 packets a second, and a cache sent one for
nearly every write. A node now sends its writes at most every 0.5 ms (`c05d657`). A lone write does not
wait. The saving is reasoned, not measured apart from the other changes.

RocksDB runs without its own log. Its column families flush together and each entry's index is stored
with its edits, so after a crash the Raft log is replayed from wherever the flush ended.

## Against PostgreSQL

`bench/scripts/compare commits`, on four cores of the same busy machine, gave 13,100 and 13,200
commits/s against PostgreSQL's 10,500 and 11,100: 1.2 times, where the aim is 2. The store was not the
limit. With `pgbench` on the replica's own SQL port, the node's one event loop was 78% busy, half of
that in `sendto` for one reply to each client, while the sequencer was 16% busy and the process used
1.7 of its 4 cores.

| 4 cores, `pgbench` on 3 others, a busy machine; runs of 5 s | commits/s, 128 clients | 512 clients |
|---|---|---|
| one event loop (`75cc3ac`), three runs | 16,000 to 18,000 | 18,000 to 21,000 |
| two loops for the SQL port, and the changes to Ratis (`c05d657`), three runs | 21,000 to 29,000 | 34,000 to 43,000 |
| one `sendto` for each commit (`9e8d1a7`), four runs | 20,000 to 32,000 | 35,000 to 43,000 |

The last step is lost in the noise of those rates. It cut the kernel's time, client included, from 2.6
cores to 1.8.

Sessions on the extra loops hand their requests to the node's loop, a turn's worth at a time, so the
protocol state still has one thread. The limit on connections is shared between the loops, and a cancel
request finds its connection on any of them. The memory for connections is divided instead: a shared
pool would need one loop to close another's greediest client.

"One reply to each client" was my mistake. The profile of the new loops showed `sendto` under the read
handler as well: `BindComplete` left alone as soon as the `Execute` had to wait. The same happened at
caches, for every write and every forwarded read. It is now held until the answer, unless a `Sync` or a
`Flush` has come before it.

What is left in a commit is the kernel's socket work and about 11 µs in RocksDB's `get`, most of it
cache misses. Huge pages for `malloc` and a memtable of 16 MB each changed the threads' CPU by a tenth or
less in one run, and the smaller memtable added a quarter of a core of compaction. Neither was kept.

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
