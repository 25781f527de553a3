# Notes on runs made on the way to 0.2.0

These were made on builds between releases 0.1.0 and 0.2.0.

## Disks, restarts and cold starts

These notes belong to [the table of 0f23840](figures-0f23840.md#disks-restarts-and-cold-starts).

The runs marked † shared one virtual machine whose host became busy. `rate` and `memory` ran side by side on
16 cores each, and `rate` had 20 s of warming and left out the standby, whose figure is from an earlier run.
[The two `small` runs](rows-on-disk.md#what-a-miss-costs) are of different builds. Earlier `memory` runs, on a machine
too busy to compare latencies, took 2.84 and 2.99 cores with a disk, and 2.61 and 2.85 without. We have not found
why the gap was wider this time: the disk's writer, at 4 µs a change, explains little of it.

## Queries that a plain plan would make quadratic

The table `t` has 20,000 rows and no index but its key. `pair` has 1,000, with a key of two columns. Each
query has a new literal, so no result is cached. The figures are medians in milliseconds through pgjdbc
on loopback, of 41 runs (19 for the third row) that took turns among the three, on a machine with a load
average of about 30. A replica reads each row from its store, so its scans are slower than a cache's.

| query | PostgreSQL 18 | a cache that holds the rows | a replica |
|---|---|---|---|
| Two `IN` lists of 3,000 on the key of `pair` | 3.5 | 5.6 | 8.8 |
| `(a, b) IN` 1,000 pairs | 17.8 | 10.4 | 14.0 |
| `EXISTS` that scans `t`, written before a condition that keeps 20 rows | 15.8 | 33.4 | 142 |
| The same with an equality on a column that has no index | 3.4 | 6.7 | 24.7 |
| That `EXISTS` for every row | 5.1 | 7.9 | 28.9 |
| The same, with a join inside it | 8.1 | 17.7 | 51.2 |

## The highest rate, beside 0.1.0

Release 0.1.0 ran in the same alternation as [the table of 0f23840](figures-0f23840.md#the-highest-rate-with-a-p99-under-5-ms),
with `BASELINE=../v0.1.0`, as four caches on the four cores. It was resident in 14.9 GiB.

| thousands of reads a second | `fernway` | `brokerage` | `tracker` |
|---|---|---|---|
| v0.1.0 | 38 (36-42) | 60 (57-62) | 50 (37-70) |

## The standard run in front of PostgreSQL

Its target was a p99, and a share of reads over 5 ms, within 20% of the built-in database's. The built-in run was
not repeated beside it. Against [that of 0.1.0](figures-0.1.0.md#the-standard-run), the p99 meets that and the share
misses it.

A later pair, one after the other on one machine, cut the warm-up from 60 s to 45 s to save time. That was a
mistake as a comparison, and a finding: the sites in front of PostgreSQL were warm only after 61 s, against 11 s
with the built-in database. Until then 16% of the timed part's searches left the site, the pool's 50
connections were full, and writes waited for seconds too. The same code had been warm within 46 s in the run before, so
the time varies. The host kept that run's cores waiting for 43 s in all, against 4 s for the built-in run. The cause has
not been found; the first thing to examine is whether reads that fall back to PostgreSQL slow the fetches that would end them.
