# What a bulk update costs the other tables

## The problem

An application writes through its far site 50 times a second, and reads three tables. When a direct client updated 300,000 rows of one, the p99 of a table that nobody wrote was 0.9 to 1.3 s. The aim was 20 ms.
With 2M rows, that table's reads also went to PostgreSQL.

All figures have one home node, one cache 250 ms away and PostgreSQL 18 without `fsync`. *Quiet* ones had eight cores of a machine that ran only such clusters. *Shared* ones had four cores of a busy machine, and only steered the work.

## Where the time went

We printed the time of each step. These are milliseconds after the commit of 300,000 rows.

| step | quiet, nine updates | shared |
|---|---|---|
| The stream has the commit | 480 to 690 | 90 to 440 |
| Then the [draft](drafts.md) is finished | 0 to 390 more | 480 to 1,380 more |
| Then the rest of the seal | not printed | 20 to 150 more |

RocksDB, the link and the cache did not show. The two machines disagreed about the main cause, so we had first set out to speed up the draft. It takes 4.4 µs of processor time a row, in a flat profile of which roughly a fifth is on one thread.
But with cores to spare it nearly keeps up, and PostgreSQL's sender is the limit.

## What was changed

[Early changes](early-changes.md) take the draft and the seal off the path of untouched reads. Three things still put them back on it.

**A table's first write left a gap.** The early changes learn how to read a table after the seal of its first write. That is a few milliseconds for a small commit. But a table that is updated in bulk is often written by nothing else, so every reader waited for just the slowest seal.
A large transaction is streamed while it runs, so its tables are now described then.

**Reads went home, and waited there for the seal.** A read waited in its site for a round trip, on the belief that the log had been lost on its way. Home can answer only after its seal, whereas the early changes come a whole draft sooner.
The site can tell the two cases apart: if no proof has reached the read's token, then it is home that is behind. Such a read now waits on in the site, for 1.2 s at most. That is under the 1.5 s after which it would fall back.
The price is that a read with a token goes home up to a second later when only its site's relay has failed, or when its token is one that home never issued.

**The site's stream lapsed.** A relay's lease was renewed by the *answers* to its probes. After a second without a seal, the bulk commit's frame was not pushed, and no early changes would have been. A probe's arrival now renews it.

| shared cores, one run each, each row adding to the last | the quiet table's p99 in ms |
|---|---|
| Before | 1,050, 1,102 and 1,629 in three runs |
| Early changes, and the lease | 1,886. The first update cost 2,079, and the other two 149 and 181. |
| The first write is described | 1,629. One update left the stream 444 ms behind, so its reads went home. The others cost 295 and 173. |
| Reads wait in the site | 268, and 200 in a second run |

The lease was not timed by itself. On a calm day the three cost one look at a lease for each probe.

## Two million rows

That table is [given up](large-transactions.md), which did not save the others on the quiet machine. The sender skips an unpublished table's rows no faster than the update writes them, so whatever lag there is at that moment stays to the end.
A young transaction was allowed a backlog of 1.4 s, in the hope that it would end. That hope is now kept for tables of under a million rows, and larger ones are given up at 0.9 s.

We had been told of a run in which every table's reads went home for a minute, and could not repeat it. We tried adding one, setting random values and moving every row in an index. In each, on shared cores, under 2% of the other tables' reads left the site.

The repair takes about 7 µs of processor time a row in the comparing threads. A tenth of that is the sweep for extra rows, but on shared cores the sweep was the last 3 s of 13. The reading already walks the store's keys in order, so it could tell the sweep which stretches to skip. That is not built.

## Measured

The two builds ran in turn, three times each, on quiet cores. The later one also has the early changes and all else between them. No answer was wrong. The host withheld a little time in the first two pairs.

| | aim | 42bafc94 | 23a8c9fc |
|---|---|---|---|
| 300,000 rows: the quiet table's p99, ms | 20 | 1,158, 1,340, 1,216 | 585, 711, 614 |
| Its reads that left the site | none | 195, 220, 149 | none |
| With a lagging partition and a hot query: p99 of reads by key, ms | 20 | 952, 864, 907 | 614, 585, 396 |
| The hot query's p99, ms | 20 | 1,102, 864, 952 | 864, 864, 645 |
| Reads that failed there | none | none | none |
| 2M rows: the table is back after its commit, s | 10 | 12.7, 10.8, 10.0 | 9.8, 9.5, 6.8 |
| The mirror's worst lag, s | | 1.8, 2.0, 2.5 | 1.6, 1.9, 1.2 |
| Other tables' reads that failed | none | 607, 567, 79 | none |
| Those that left the site and were answered, of 15,400 | none | 782, 903, 4,746 | 123, 2,935, 1 |
| The quiet table's p99, s | | 3.7, 3.6, 3.4 | 3.4, 3.1, 2.2 |

The last row is well over the lag, and we did not find out why. Unpublishing and publishing bring several catalogs in a row, and we suspect that a waiting read starts again under each, with its role's later floor.

## What is left

**The aim of 20 ms is missed, and the sender stands in its way.** It makes one system call for each record of the WAL and one for each row, and no setting changes that.

We timed PostgreSQL alone on quiet cores, six times, with a reader that parses nothing. The update of 300,000 rows took 0.3 to 0.5 s.

| sender | behind at the commit, ms |
|---|---|
| Logical, to a reader that never lets its buffer fill | 1,680 to 2,180 |
| Logical, to the mirror, which does (from the first table) | 480 to 690 |
| Logical, with the table unpublished | 166 to 265 |
| Physical | 4 to 18 |

So the physical WAL could say in time which *tables* have been written. We did not build that reader, for these reasons:

- It spares only tables that nobody writes. An application's busy tables would still wait, and hold all its connections meanwhile. Their keys are in the WAL too, but reading them means decoding PostgreSQL's rows as they lie on disk.
- It has to know every change of each transaction that commits, so it must run all the time. Home would then be sent the whole WAL, with its indexes, page images and other databases.
- Managed services do not offer it.

With it, a better design would open up: advance the slot past a bulk change without decoding it, and compare only the pages that the physical WAL names. That would also end [the delay of a rewrite](bug-rewrite-delays-every-seal.md).

Reads that a *small* commit has touched still wait for the bulk commit's seal, which is why a hot query that changes ten times a second stalls with it. Sealing without the drafted table would spare them. But that table would then be passed through for the length of its draft, also for sites that never write and today notice nothing.
