# Comparing the mirror with PostgreSQL

## The problem

`SAVEPOINT`, an upsert of 12,000 rows, `ROLLBACK TO`, `COMMIT`: PostgreSQL had 1 row, and the mirror 10,084,
for good, while `status` said that all was well. PostgreSQL 15 and 18 mark a subtransaction as streamed only
if it has changes in memory at that moment. One that was spilled first has none, so no abort is sent.

Three things were wrong. The stream was believed. Nothing ever compared the copy with its source. And where
we knew that we had lost track, the only remedy was a new copy under new index ids, which emptied every
cache of that table too.

## The rolled-back rows

| option | why not, or why |
|---|---|
| Turn streaming off | It gives the right rows. But 3M rows of an *unpublished* table then hold up every heartbeat for 6 s, against 0.07 s. |
| Distrust any streamed transaction that has subtransactions | Every large transaction with a savepoint or an exception block would cost a comparison. |
| **Ask `pg_xact_status`** | One query, and only for a commit whose subtransactions' rows came early. An abort is in the commit log before its parent's commit is written, so "not aborted" is final. |

Copies that the last release made are made again, by raising the version in every table's shape.

## How to compare

These were weighed by reasoning, and the last was built.

| option | trouble |
|---|---|
| Hash ranges of keys on both sides | Home must print values exactly as PostgreSQL does, and a hash of a row's text is more work there than sending the row in binary. Home is beside PostgreSQL, so the bytes that hashes save are cheap. |
| Read ranges of keys, and merge with the store | It finds missing and extra rows in one pass. But the store orders text by bytes, and PostgreSQL's index by its collation, so most text keys have no common ranges. And random keys read the heap at random. |
| Read pages, and count rows to find extras | Rows move between pages while they are read, so a count is exact only under one long snapshot. |
| Read only rows whose `xmin` is new | Cheap after a lost slot, but blind to deletions and to anything that went wrong earlier. It would be a second mechanism. |
| **Read pages, then look up the stored keys that were on none** | Exact for any key, in short snapshots, with bounded memory. |

The keys that were seen are kept as salted 64-bit hashes. That set only saves look-ups: when its memory is used
up it takes no more, and the answer is the same. A Bloom filter would be smaller, but it errs the other
way, and would leave a deleted row in place.

The hard part was large values, which an update leaves out if it has not changed them. A copy parks such rows
until a later snapshot completes them. In a repair that never ends for a hot row, since each update parks it
again. So a comparison tracks columns and not rows: whatever the stream has not written during a window is
taken from that window's snapshot. Only a row that changes its key, or is missing, needs a look-up of its own.

## How the sites keep their rows

Parking a table's rows at each site and sending a difference later would have needed a new protocol. Instead the table
stays in the catalog, so its log flows as ever, and only the name stops leading to it. No code at the sites changed.

A served table in which one wrong row is found is withdrawn and compared at full speed, and not just mended
in that place. Wrong rows come in runs, and half a repair is a state that PostgreSQL never had.

## When the caches must still be emptied

A lost slot used to start a new history. The reason was a home that runs on an old copy of its disk: caches
may then be ahead of it, and a difference from home's rows is not a difference from theirs. That is ruled out if this
tenure has already resumed the stream, or if an invalidated slot's confirmed position is not beyond the anchor. Only
otherwise is there a new history, and even then home keeps its rows.

## A stream that cannot go on

An array of a type with no binary form ends the stream, and that position was retried for ever. Reading
on in text would save the other tables a comparison, but mends only this one cause, and needs a second decoder for every type.
Instead any five streams in a row that end before a seal, for whatever reason, lead to a new slot.

## What it costs

Three runs of each on 32 quiet cores, with PostgreSQL 15, a table of 4M rows and no sites. PostgreSQL sends that
table in 2.3 s.

| event | with a new copy | with a comparison |
|---|---|---|
| A lost slot, served again after | 5.6 to 6.7 s, the time of a first copy with its start | 3.4 to 3.9 s |
| An update of 3M rows, served again after its commit | 3.8 to 4.7 s | 7.5 to 9.1 s |

So where most rows have changed, repairing is slower at home than copying: each correction passes through
the one thread that seals, and needs its old row. We took that for what it saves the sites. With a site 250 ms away
that held all 3.65M rows, the same update fetched nothing again, and all that home sent the site during the repair
came to 7 MB, where warming it had taken 62 MB. The table's reads are refused or passed through until the repair ends,
and on a machine at three times its capacity that was 25 s after the commit.

The self-check rests for 66 times as long as each query took. That came to 12,000 to 18,000 rows a second, for 0.8
to 1.0% of a core, so a round of 100M rows takes about two hours. A first reading of 21% was the
measurement's fault: the connection had made the first copy too.

The first comparison was slower than a copy. It looked each row up by itself, and swept the store on one thread. It
now walks a cursor while a page's keys are close together, and divides the sweep at keys that it met on the pages.
Those two were not timed apart.

## Bulk changes carry their values

An update of 300,000 rows reached the sites as ranges. They dropped those pages, and 26% of one second's reads went
home. The built-in database sends [the statement](bulk-updates-at-caches.md), but PostgreSQL does not tell it.

| option | trouble |
|---|---|
| List every row | Old and new rows take about 15 MB, with every later commit behind them, and the cache applies them at once. |
| Guess the statement from the rows | It works only for the simplest, and the guess must be checked against every row of the table. |
| **Send each key with its changed values, as if that were the statement** | About three bytes a row before compression. Pages already repeat a bulk change when they are next used, in memory and on disk. |

A seal also covers whatever else committed meanwhile, and one insert among them would have made the index count as
reordered. So up to 1 MB of rows that arrive at a new key are listed after the edits, in the same commit.

We expected that to keep every read in the site. On the same overloaded machine 14% of one second's reads still left it. Two causes
were then found by reading and by a profile. A frame over 240 KB is not pushed but fetched, a round trip later, and that
limit is applied before compression; so the edits are now compressed inside their record. And no seal closes while a large commit is
decoded and stored. Decoding on every core, and drawing up the edits beside the staging, gained nothing that
shows on 32 quiet cores: the oldest proof was 0.72 to 1.47 s, against 0.74 to 1.39 s before there were edits. It
paid for the edits, and no more. With both changes, 11% of one second's reads still left the site, in one run on that
overloaded machine. Whether their tokens needed that commit, or the proof was late, is not known.

Those runs showed something worse. In 3 of 18 the update was given up as outrunning the stream, although no proof
was over 0.51 s old, and the table was served again only 5 to 6 s after it began. The stream's speed came from a single window of 150 ms. It is
now the better of the last two, which a test of a single pause holds; the runs were not repeated.

On separate machines that update stalled the log for over 1.6 s: 1,168 reads were refused, and p99 was 2.2 s for 5 s. [Drafts](drafts.md) came of that.

## A repair near the speed of a scan

The horizon and the count of this section and the next two [gave wrong rows, and were taken out](bug-repair-trusted-old-rows.md).

On the machines of [drafts](drafts.md), under their load, a lost slot kept 33M rows out for 72 s. PostgreSQL counts 18M of those rows in 0.9 s, filters them by `xmin` in 0.7 s, and
sends them in 5.9 s. A comparison cost about 6 µs a row at home, nearly half of it in point look-ups, since the cursor gave up at the first gap in a page's keys.

| option | |
|---|---|
| Digests of ranges, computed in PostgreSQL | Still as above. And with 3,000 writes a second most ranges would differ by the time they were compared. |
| Only the new rows, and a count to show that none was deleted | Near the roofline, but it needs one snapshot for the whole table, and any deletion sends it back to a second mechanism. Not built. |
| **The new rows whole, and of the others only the keys** | It is the same comparison, with the same sweep, so it is exact with deletions too. It reads no old value, however wide. |

"New" is by `xmin`, against a **horizon**: the oldest transaction that was running before a heartbeat whose seal served the table. We had turned that down as blind to deletions,
which the keys mend, and to earlier faults, which the self-check still finds, since it uses no horizon. A horizon is dropped if the server has been started again, since a restored one
uses ids again, and if anything in the table's footing has moved but its file and its publication: a renamed label or an attached partition changes rows and no id. It is
kept only in memory, so after a restart of home, or a failover, every row is compared.

Corrections are drafted on the comparison's own threads, several ranges at a time, and the thread that seals handles only the keys that the stream touched meanwhile.

| a lost slot, until the last table is served | seconds |
|---|---|
| Before | 72 |
| With the horizon, and one wait for a seal in each 24 MB | 22 |
| With eight neighbouring keys in one cache line of the set of seen keys, which had been 56% of the time, and small tables on threads of their own | 18 |
| With eight threads for large tables | 12.4, and 11.9 |
| The same with no horizon, after a restart of home and without load | 31 |

The small tables are now back in a second, where they had waited three behind the large ones. What remains is about 0.3 µs a key in PostgreSQL, as much to receive it, and 0.6 µs to sweep it.

`MirrorBenchmark repair 4000000`, with PostgreSQL on the same 8 cores and every bulk change given up, gave these. The earlier build ran once, and this one twice.

| served again after, in seconds | before | now |
|---|---|---|
| A first copy, with its start | 5.5 | 7.0, 7.2 |
| A lost slot | 3.2 | 2.1, 2.1 |
| 300,000 rows | 3.6 | 1.9, 1.8 |
| 3M rows, whose update took 9 to 11 s | 10.0 | 7.2, 7.3 |

So a repair of most rows is quicker, but still no quicker than a copy. It is bound by the processor, and a fifth of that is the collector, since each thread holds 185,000 rows in a
hash table until their seal. It also looks each old row up twice. Handing rows to the draft as they are read would mend both. We did not find why the copy was slower in the later runs.

## Counting instead of reading keys

A lost slot still kept 33M rows out for 14 s, although home's threads worked for only 25 core-seconds of it. The keys were the cost. PostgreSQL
counts a row in 0.065 µs and tests its `xmin` for next to nothing, but it takes 0.25 µs to gather two key columns and 0.5 µs to send a row. The keys
also filled the network, so that the application's writes queued behind them.

| option | outcome |
|---|---|
| Send each range's keys as one array for each column | Built. It saved only 2 s, since the bytes fell only by a third. It remains as the fallback. |
| Sums of the keys' hashes, by buckets | 0.115 µs a row in PostgreSQL, and it would narrow a few deletions down. But home would need PostgreSQL's hash function for every type of key. |
| Counts by ranges of keys | It narrows deletions down only where PostgreSQL orders the keys as we do, and only if they lie together. |
| **One count on each side, and the keys only if those differ** | Chosen. |

We had turned counting down because it needs one snapshot, and because a deletion sends it back to a second mechanism. The first is harmless if the lock is
not held with it: each range is counted after a `ROLLBACK TO`, which gives the lock up and keeps the snapshot. The second costs such a table 2 s more than before.

The two counts cannot be of one moment. Our first plan was to follow each streamed insert and deletion by its transaction's id. But only the moments at which the
snapshots *begin* matter, and those are one seal apart. So the hundred or so keys that the stream touches in between are left out on both sides, however long the counting takes.
The count comes after the new rows have been stored, when the store lacks no row, so equal counts mean equal keys.

At first home counted its own rows during the repair, on every core. That took 0.33 µs a key in a fresh store, and 0.55 after bulk updates had left old versions in it. Worse, it starved the pool's
thread, and writes fell from 3,000 a second to 800. We had guessed that PostgreSQL was the busy side, but `vmstat` showed it half idle. So each table is now walked once in a tenure, on one thread, and the seals
add their inserts and deletions to that. An error in that sum would only send a repair back to the keys, unless it happened to equal the number of rows that were deleted unseen.

| a lost slot, at 33M rows and 24,000 reads a second | until the last table is served, s | reads refused |
|---|---|---|
| Every key as a row | 14 | 196,000 |
| Keys as arrays | 12 | 175,000 |
| Both sides count | 4.1, 5.9, about 6 | 55,000 to 77,000 |
| **And home keeps its count** | **3.4, 3.9** | **42,000, 47,000** |

These are from the loss of the connection, and the new slot takes 0.9 s of them. PostgreSQL counts those tables in 2.1 s on one core.

## A dense repair again

With the count, 3M changed rows of 18M took 9.4 s to repair, on half-idle cores. An update puts its new rows together, so they fell to a few steps of four ranges each. Each row was also looked up twice. And the thread that
seals spent 2.7 s holding each draft against the seven beside it.

| without load, PostgreSQL taking 9 to 15 s for the update | served again after its commit, s |
|---|---|
| With the count | 9.4 |
| A step ends once it has found many rows, and only their draft looks them up | 9.1, 7.6, 7.3 |
| **Drafts are compared by chunks, on their own threads, and home keeps its count** | **8.3 in a fresh process, then 6.5 and 5.5** |

A backfill of the same rows in 300 batches was served again 4.3 and 6.6 s after its end.

## Indexes that nobody reads

Each B-tree costs home a whole copy of its table, and each bulk change that many writes. Building an index only when a site asks needs a planner that knows of indexes that it lacks, and
makes every new deployment slow until they are built. PostgreSQL already knows which are read. So an index of a large table is left out of its first copy if PostgreSQL has searched that table 100,000
times, and never by that column. A query that needs it is too dear for a site and is passed through, which moves the count, and home then builds it. One that is made later is always built: the site
might otherwise go on answering by a worse plan the very query that it was made for. We have not measured what this saves on a real schema.

## Types that change

`integer` to `bigint` is still compared in full, since the catalog does not show whether the statement had a `USING`, and every row has a new id. For 18M rows PostgreSQL took 20 s, and the table was out for the 15 or 16 s after that. Reading the
statement from `pg_stat_activity` would not be proof, since its transaction may have run another. A checksum would need PostgreSQL's hash of every type at home.

Such a rewrite also logs every row, and the WAL sender must decode them all only to drop them. In one run under load, on a PostgreSQL of four cores, that seems to be why no seal closed for 12 s. Unpublishing could not spare it that.
