# Failures at scale, as measured on 0.1.0

These runs were made on release 0.1.0 and on the builds that led up to it. A cache then served from one
thread and had no disk, and the database was the built-in one. Each failure is a
[scenario](workings/benchmarks.md#scenarios) with every answer checked, and no answer was wrong in any.
[A later description](workings/failures.md) says what happens in each failure in 0.2.0.

## At the standard traffic

`bench/scripts/scenarios now lag hot bulk slow --warm-up 40`: two far sites at 24,000 reads a second,
per-user tokens, and one run on a quiet 32-core machine. No read failed during a scenario.
[The full-size run](full-size.md) had them all at once.

| | measured | target |
|---|---|---|
| `lag`: fall in the local share, points | 0.15 | 3 |
| extra database reads per 1,000 | 4.5 | 20 |
| the other site's rise in reads over 5 ms, points | 0.02 | none to speak of |
| recovery after healing, s | under 1 | 2 |
| `slow`: rise in watermark lag, ms | 329 | 500 |
| reads over 5 ms, % | 0.59 | 1 |
| `bulk`: rise in watermark lag, ms | 23 | 250 |
| p99 of unrelated reads, and of affected ones, ms | 4.1 and 6.0 | 5 for unrelated |
| local share of affected reads, % | 100 | back within 5 s |
| p99 of other commits at home, ms | 4.8 | 50 |
| `hot`: database reads per invalidation, at 100 a second | 0 | 1 |
| hot reads that waited for home, once warm | 0 | 0 |
| their p99, ms | 2.2 | 5 |
| busiest node's CPU over the median's | 1.09 | 2 |

## Other tokens, less memory, and the baseline

```sh
export SITES=ap=250    # and MEMORY=50m for a quarter of the data; add --pooled for pooled tokens
load="--read-rate 6000 --write-rate 750"
bench/scripts/scenarios now hot slow lag stall bulk restart $load --warm-up 24 --ramp 6
SERVERS=../baseline bench/scripts/scenarios old slow lag stall hot bulk restart $load --warm-up 15
./tidemark bench plot --out lag.svg current=now/lag.json baseline=old/lag.json
```

The tables below have the [standard run's](figures-0.1.0.md#the-standard-run) data and a quarter of its traffic, at one site of
three nodes 250 ms away. The failures are full size. Each cluster had 8 cores, and each figure is one
run. **A cell gives per-user tokens, then pooled ones.** The baseline caches results only. Its figures
and the plots come from a machine that had other work, so compare shares and counts more than times. With
pooled tokens it was run only with a quarter of the memory, apart from `slow`.

## One of 64 partitions lags

That partition's watermark stops, and so does the site's. But its changes still arrive as summaries,
which prove everything that they do not touch, searches over all partitions included. Only a read of
a row that changed in that partition goes home.

It shows in `tidemark_partition_watermark`, and fires `TidemarkPartitionLagging`.

![A lagging partition, beside the baseline](images/lag.svg)

| for 60 s | target | full memory | a quarter | baseline | baseline, a quarter |
|---|---|---|---|---|---|
| `lag`: local share before, % | | 100 / 100 | 82 / 82 | 60 | 57 / 56 |
| fall in it, points | 3 | 0.05 / 0.07 | none / 0.15 | none | none |
| p99 of local reads, ms | | 1.9 / 2.2 | 3.3 / 3.8 | 12 | 7.4 / 8.5 |
| extra database reads per 1,000 | 20 | 3.0 / 3.1 | none / 3.3 | none | none |
| `slow`: rise in watermark lag, ms | 500 | 328 / 328 | 325 / 333 | 332 / 330 | 334 / 324 |
| reads over 5 ms before, % | | 0.30 / 0.23 | 20.6 / 19.9 | 51 / 50 | 48 / 48 |
| and meanwhile, % | 1 | 0.25 / 0.26 | 19.3 / 19.8 | 43 / 44 | 44 / 44 |
| `stall`: reads forwarded a second | 30,000 | 4,364 / 4,787 | 4,408 / 4,834 | 4,471 | 4,476 / 4,893 |
| commit p99 at home, ms | double the calm 8 to 11 | 13 / 12 | 11 / 13 | 16 | 19 / 16 |

No read was refused. Recovery took under a second after `lag`, and 3 to 4 s after `stall`.

When the site's [budget](workings/cache.md#going-home) binds, its nodes refuse the excess themselves. At full traffic
with `DEV_FLAGS=--db-flag=--site-reads=8000` a stalled site forwarded 7,379 reads a second and refused 40%
with `53000`, 99% of those within 61 ms. Commit p99 went from 11 to 13 ms. The slow refusals come at the
onset: in a smaller run on a starved machine their p99 was up to 0.8 s for two seconds, and then about 10 ms.

## One update invalidates 300,000 results

The update travels as one record, its predicate and its assignments. Results are checked against it
when they are next read, and held rows are rewritten when they are next used, so there is no queue
of invalidations to fall behind.

It shows as a jump in `tidemark_invalidations_total`. A backlog would show in
`tidemark_watermark_lag_seconds`, and fire `TidemarkLogBacklog`.

![Bulk updates, beside the baseline](images/bulk.svg)

From 15 s to 30 s the site reads the 300,000 results for the first time, 20,000 a second.

| 12 updates, 10 s apart | target | full memory | a quarter | baseline | baseline, a quarter |
|---|---|---|---|---|---|
| rise in watermark lag, ms | 250 | none / 1.5 | 3.9 / 7.9 | 31 | 13 / 82 |
| p99 of unrelated reads, ms | 5 | 1.9 / 2.3 | 259 / 259 | 276 | 276 / 283 |
| p99 of local reads, ms | | 2.0 / 2.4 | 8.3 / 6.8 | 18 | 17 / 20 |
| the same in the worst second | | 26 / 39 | 212 / 313 | 92 | 49 / 65 |
| local share of affected reads, % | | 100 / 100 | 76 / 76 | 8.6 | 7.5 / 5.4 |
| local share from 5 s after an update, % | as without | 100 / 100 | 79.3 / 79.5 | 47 | 43 / 43 |
| p99 of other commits at home, ms | 50 | 10 / 9.0 | 13 / 14 | 22 | 19 / 22 |

No read was refused. With a quarter of the memory and no updates (`bulk-reads`), the local share was 79.1 /
79.8% and the p99 of unrelated reads 264 / 281 ms. A node's first update runs cold code, and is felt for
about a second.

At ten times the size, one update takes [about eight times the time and memory](figures-0.1.0.md#one-large-update).
In one run of `bench/scripts/standard --scenario bulk --bulk-rows 3000000` on a quiet machine, all twelve
committed, no read failed during them, and every affected read was local.

| twelve updates of 3,000,000 rows | measured | target |
|---|---|---|
| slowest update, s | 3.0 (0.37 for 300,000) | ten times at most |
| rise in watermark lag, ms | 35 | 250 |
| p99 of other commits at home, ms | 8.8 (56 with the database on 3 cores) | 50 |
| p99 of unrelated reads, ms | **7.9** | 5, missed |
| database resident, GiB, with `--db-memory 4g` | 8.1 | |

## One query is read 20,000 times a second

Every node that it enters keeps the result, and makes it again from held rows after a write. Where
rows are not held, one refill is in flight for a node, for a site, and at home.

The status page lists the busiest queries and what invalidates them. If refills reached home they
would show in `tidemark_db_reads_total`, and fire `TidemarkHomeOverloaded`.

![A hot query, beside the baseline](images/hot.svg)

| over home and one far site | target | full memory | a quarter | baseline | baseline, a quarter |
|---|---|---|---|---|---|
| database reads per invalidation, at 100 a second | 1 | 0 / 0 | 0.3 / none seen | none seen | 0.1 / 0.4 |
| hot reads that waited for home, once warm | 0, for per-user tokens | 0 / 0 | 0 / 5,243 | 0 | 0 / 50,663 |
| busiest node's CPU over the median's | 2 | 1.18 / 1.15 | 1.02 / 1.00 | 1.07 | 1.00 / 1.02 |
| p99 of hot reads, ms | 5 | **122 / 116** | **247 / 253** | 20 | 38 / 218 |

A pooled token soon passes the write, so where the rows are not held its reader must wait for home.
The p99 is **missed** in these runs, which came first on their small clusters, in young JVMs. The plotted one had 13 cores
and a p99 of 27 ms, with its slow reads in the 2 s after the first invalidation. The database did 2,700 reads
then, probably for the home site's caches, which had seen no other traffic and began to fetch the tables ahead.

Over all six sites, with pooled tokens and the other traffic at scale 0.02 (a quiet 32-core machine,
an earlier version), no invalidation reached the database and no hot read waited for home. Their p99 was 1.7 ms, and the
busiest node did 1.45 times the median's work. Starting cold everywhere cost 42 database reads in 2 s.

## All together

`--scenario all` has bulk updates, the hot query and a lagging partition at once, and kills one of the site's
four nodes in the middle. From the first update on, 99.96% of the site's reads were local and 2.2% took over 5 ms.
None failed but the 627 in flight through the dead node. The database peaked at 1,454 reads a second, and
commit p99 at home was 14 ms.

`./tidemark check` ran at every node throughout, with the kill in its `--fault-log`. It judged 510,000
statements of its own, and no promise was broken.

## A site cut off

Writes at home do not notice: over a 10 s cut their p50 went from 1.7 to 1.5 ms, and their p99 from
5.8 to 7.1 ms (a busy machine). The site refused reads with `72000`, and served again 2 s after healing.
