# Drafting a large transaction before its commit

## The problem

An update of 300,000 rows left a site without an answer for two seconds, and slow for seven. One of 3M rows took its table out of the
sites for over a minute. All that home did with those rows, it did after their commit, and no seal can close until that is done.

The figures are from three virtual machines of 8 cores: PostgreSQL 18 with 33M rows, one home node 3 ms from it, and a site 80 ms away with 1%
loss, at 24,000 reads and 3,000 writes a second without tokens. Each is one run. The host stole 0 to 20% of a machine's time, and
PostgreSQL's own speed at the update varied from 125,000 to 480,000 rows a second with the free space in its pages.

## Why reads of other tables wait

They do not wait for the log. But with a lag of half a second, dozens of writes through the site are pending, and they are on the popular hotels.
The reads that [meet them](imprints.md) must wait, and within a second those hold all of the application's connections. We infer this from
the rate falling to a fifth while no read went home. So a lag of 100 ms goes unnoticed, and one of 500 ms stops everything.

A watermark for each table would not help, since the waiting reads are of the updated table, and it would give up one snapshot across tables.

## Where the time went

The times after the commit come from a build with timing lines, in a warm process.

| step, for 300,000 rows | before | now |
|---|---|---|
| The WAL sender is behind at the commit | 330 to 980 ms | 26 to 320 ms |
| Decoding, old rows, sorting, Raft and the edits | 1 s or so, by the lag's samples | 55 to 80 ms |
| Of that, the last block, which no draft has | | 20 ms |
| Of that, merging and staging the last run | | 15 to 20 ms |
| Of that, the edits | | 15 to 40 ms |
| Of that, the seal's own entry in Raft | | 2 to 5 ms |
| The frame | 100 KB | 58 KB |

## The draft

PostgreSQL streams a transaction while it runs. Once one has sent 4 MB, other threads decode its rows, look up their old rows, pack the writes for
every index, and send them to the replicas as runs that no commit names yet. The store had that much for [its own bulk commits](bulk-commits.md).

The difficulty is that seals go on, so an old row may change after it was looked up.

| option | |
|---|---|
| Trust PostgreSQL's row locks | True of updates, if every earlier commit has been sealed first. But an insert is in the WAL *before* it waits for whoever is deleting its key. A repair has no locks at all. |
| Give the draft up at any conflict | Writers that waited for the commit's locks land in the very same seal, so every draft would be lost. |
| Put such a writer's change after the edits, at the same timestamp | Every reader of the log would have to order two changes of one row within a commit. |
| **Take that one row by the ordinary way, and take back what was drafted for it** | Chosen. A key is then in the edits or in a listed change, never in both, and no cache had to change. |

A draft only saves time. The streamed changes are kept, and if the draft is of no use the seal takes them one by one, or gives the table up if they are over
400,000. That covers a rolled-back subtransaction, [announced or not](compare-and-repair.md): changes are only ever removed, so the draft holds just if
its last change is still at the same place in the commit. Keeping them limits a transaction to about an eighth of the heap.

Each run slows the store until it is folded in, and rows in none delay the seal. So a run is staged when it reaches a fifth of those before it.

## The sender

With the draft alone the site was no better off, because the sender was a second behind. `perf` showed two thirds of its time in the kernel, and `ss` one packet
for each row. Our pause of 20 ms on a dry socket had been tuned over loopback. A small client drained the same 300,000 rows in several ways, over 3 ms:

| reader | seconds, each run |
|---|---|
| Reads at once | 1.64 |
| Pauses 20 ms when the socket is dry, as we did | 1.33, 1.40, 1.42 |
| A receive buffer of 16, 32, 48 or 64 KB, with no pause | 1.55, 0.94, 0.86, 1.00 |
| A buffer of 128 KB and that pause | 2.34, 2.34 |
| **A buffer of 128 KB, and reads 30 ms behind each message's own time of sending** | **0.89, 0.85** |

The best buffer depends on the round trip, and a wrong one is a limit. A fixed delay keeps a queue in the sender's kernel at any rate, and never limits it. Over
loopback it equals the pause. What is left is PostgreSQL's own: two system calls and the decoding, about 330,000 rows a second. A faster writer still leaves it behind.

Its blocks are now 1 MB and not 4, so that a heartbeat waits for less and less is left for the commit. That was not timed by itself.

## What we got wrong

**One thread was to be enough.** It took 3 to 4 µs a row, mostly in RocksDB's iterator, and was 0.9 s behind at the commit of 3M rows. Decoding, look-ups and merges now use every core.

**The edits were to be cheap.** For 3M rows they took 0.8 s at the commit. Each row's difference is now worked out in the draft, and the whole commit takes 0.4 s.

**Cold code.** Of twelve updates in a row, the first cost 785 ms after its commit, and the next two 79 and 55. The cache was worse: its rehearsal at start-up covered only the built-in database's
statements, so the first edits halved its rate for three seconds, and the backlog took four more. With edits in that rehearsal, and keys taken from the page, the same
first update had a p99 of 540 ms for two seconds. Home's own rehearsal of a draft at first helped little, and its first commit still took 400 to 530 ms. It then used
only neighbouring keys. With gaps between them, and other changes that were not timed apart, that update had one slow second, of 78 ms.

**Giving up early.** One update of 300,000 rows in three or four left the sender 0.9 s behind before the delay above, and its table was then out for 35 s. A transaction may now
fall 1.4 s behind during its first two seconds.

## Measured

The last column is of 548d1ddf, with at most 9% of the time stolen. No answer was wrong in any run.

| the update | before | at the end |
|---|---|---|
| 300,000 rows, six nights of every hotel, a node's first | 568 reads refused; p99 of 0.5 to 3.2 s for 7 s | None refused. p99 was 78 ms in one second, and 2.3 ms over 75 s. |
| 300,000 rows, every night of 1,000 hotels, twelve times 10 s apart | not run | None refused. p99 was 2.4 ms, and 208 ms in the worst second. |
| 3M rows | The table was out for 72 s, with PostgreSQL taking 24. | PostgreSQL took 9 s and outran the sender. The table was back 17 s after the commit, and the site got 1.6 MB more than usual. |

Earlier builds with drafts followed those 3M rows in two runs, where the writer made about 300,000 a second, and gave the table up in three. Three home nodes were not timed.

## Measured again, with fresh caches

The set-up was the same. For 300,000 rows the commit reached home after 147 ms, was durable 77 ms later, and took the cache 23 ms to apply. For 3M rows those were 283, 122 and 107 ms. PostgreSQL took 13 to 27 s
for the 3M, and in all four runs the table stayed served. The site got 0.6 to 1.8 MB for it.

An update in a cache that had already had one went unnoticed, with a p99 of 2.4 ms and no slow second. But a cache's *first* update is a lottery:

| a cache's first update of 300,000 rows | runs | the worst second's p99 | reads refused |
|---|---|---|---|
| One or two slow seconds | 6 | 114 to 721 ms | none |
| Four | 1 | 1.1 s | none |
| The cache stopped probing for a second | 3 | 2.0 to 2.9 s | 3,000 to 16,000 |

Home was never more than 0.1 s behind in the two bad runs for which we read its lag. We first blamed a neighbour on the host, and then the link, since home's lease on the site had lapsed. A profile of the cache showed
its machine full, and the node's own thread busy with searches for 85 to 90% of the time. So we handed late reads back to their loops. That changed nothing, and was reverted: the reads only came a second time.

The same profile, read further, put half of all the cache's time in `RowEdits.Rewrite.step` itself, against 2% in a good run. Every search asks of each of its hundred pages whether the edits touch it, and each
question walks up to 32 edits. We believe that the method falls out of compiled code and then waits behind a busy compiler, but did not show it. These are untried: finding the branch that the rehearsal lacks, shorter blocks, which
make the edits larger, and remembering the answer for each page.

## What is left

A writer that outruns the sender for long still costs its table a [repair](compare-and-repair.md). Unpublishing changes the catalog, which voids the heartbeats on their way,
so the oldest proof then reaches 2 s for a moment. Those that were sent after the unpublishing could be kept.

While an update holds the locks of popular rows, their writers fill the pool. In our runs the site then answered almost nothing until they timed out, although the
mirror was 0.1 to 0.5 s behind and the table was served. `VACUUM FULL`, which costs the mirror nothing, did the same for its 8 s. Yet a lock of 4 s left the reads alone once the
application had all its 600 connections open. [Lock waits](lock-waits.md) has the cause and the remedy.

### With the compiler's log

Eight more first updates ran with the log of compilations and traps on. None refused a read. Their p99 over the event was 5 to 20 ms in six, and 189 and 227 ms in two.

We read the log of the first, a good one. It does not bear out the guess above: `step` was compiled fully 1.7 s after the start, by the rehearsal, and was never thrown away. But in the update's second 37 other methods
were, among them `mayTouch`, `MissedBulks.repeat` and `HeldSnapshot.spend`, and those that we followed were compiled again within 0.3 s. Most of the traps were checks of a class, in lists and in the catalog's objects, so the rehearsal's
objects seem not to be of the classes that a real node has. No bad run came, so why `step` is slow in one is still not known.
