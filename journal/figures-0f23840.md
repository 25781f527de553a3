# The figures of the snapshot 0f23840

These figures were measured up to commit 0f23840, on the way to 0.2.0. Only the runs of disks and cold starts in front of
PostgreSQL are later. [Performance](../docs/performance.md) has today's figures, and [another file](workings/benchmarks.md) describes
the workloads and the load generator. A *target* is what the project set out to reach.

Apart from those [at full size](#at-full-size), the figures are from 32-core AMD EPYC virtual machines with
125 GB, which ran the whole cluster, the emulated links and the load generator at once. Their hosts had other
tenants, and a wake-up or a system call costs more there than on hardware. A run uses the built-in database
unless it says that it is in front of PostgreSQL. Some targets have no current figure, among them those for
pgbench against a standby and for the rate of commits; [the journal](figures-0.1.0.md) has the last ones measured.

## The standard run

The standard run is Fernway, a made-up travel site, at scale 0.1: 13.3M rows, 24,000 reads a second at each of
two far sites, and 3,000 writes a second. Each site has three caches of 2 GiB, and its link loses 1% of packets
each way. These figures are one run in front of PostgreSQL 18, with one home node. All 4.1M answers were right.

```sh
POSTGRES=1 bench/scripts/standard --warm-up 60 --duration 30
```

| | Site at 80 ms | Site at 250 ms | Target |
|---|---|---|---|
| **p99 of reads, ms** | **1.68** | **1.74** | 5 |
| Reads over 5 ms, % | 0.23 | 0.22 | 0.1, **missed** |
| p99 of a read straight after its user's write, ms | 11.9 | 12.5 | 15 |
| p50 of a write from the site, ms | 85.0 | 255 | The round trip + 5 |
| p99 of such a write, ms | 89.6 | 261 | |
| Reads that PostgreSQL answered, % | 0.000 | 0.000 | 0.1 |

Nearly all reads over 5 ms follow their user's own write. Such a read waits until the mirror has
[proved that it has the write](../docs/design.md#seals), which takes 5.6 ms at the median.

**Empty caches under the full load can take a minute to warm in front of PostgreSQL.** With
`--seed 51 --warm-up 45 --duration 30`, run once on each database on one machine, the timed part began before
they had. The p99 was 8.2 and 8.4 s, 8,305 reads and 977 writes were refused, and 270,000 requests found no free
connection. No answer was wrong, the sites were warm after 61 s, and the last second's p99 was 2.0 and 2.6 ms.
The built-in database's sites were warm after 11 s. Their p99 was 1.66 and 1.70 ms, and 0.05% of reads took
over 5 ms. The target is to be within 20% of both: the warm run above meets it for the p99 and **misses** it for the share.

## The highest rate with a p99 under 5 ms

Each system had the same four cores, and took 3,000 writes a second at scale 0.1. Tidemark ran one cache
of 2 GiB with its disk, 80 ms from the built-in database. PostgreSQL 18 ran as a hot standby. Cells give
the median and range of three alternate runs, on a seed that nothing was tuned on. Two runs went on at a
time, on different cores. All 39M of Tidemark's answers were checked, and were right.

```sh
SEED=41 WARM_SECONDS=25 HOLD_SECONDS=6 bench/scripts/compare rate
```

| | `fernway` | `brokerage` | `tracker` | target |
|---|---|---|---|---|
| **Tidemark, thousands of reads a second** | **95** (91-100) | **134** (108-145) | **130** (114-141) | |
| The standby | 16.6 (16.6-17.9) | 49 (49-53) | 32 (29-41) | |
| Ratio of the medians | 5.7 | 2.7, **missed** | 4.0, within the noise | 4 |
| At half the rate: p99.9, ms | 2.4 (1.8-2.9), **missed** | 1.9 (1.9-2.2) | 1.9 (1.5-2.2) | 2 |
| At half the rate: reads over 5 ms in the worst run, % | 0.006 | 0.006 | 0.007 | 0.01 |
| Resident memory, GiB | 3.3 (3.1-3.3), **missed** | 3.2 (3.0-3.2) | 3.2 (3.0-3.2) | 3.2 |

At these rates the cores are over 90% busy. A read of `brokerage` takes 28 µs, about two fifths of it in
the kernel's TCP. To serve four times the standby's rate it would have to take 20. The standby ran with the better of two
numbers of connections, and without huge pages, which PostgreSQL has to be given by an operator.

Two more figures bear on a cache's tail and its spare cores:

| | measured | target |
|---|---|---|
| The slowest read around the first bulk update after a start, two runs (`standard --scenario bulk`) | 14 and 27 ms | 20 ms, **missed** once |
| Following 28,800 writes a second with a disk, as a share of one core, one run (`following`) | 37%, and 40% at the relay | 20%, **missed** |

## Real applications in front of PostgreSQL

Each ran unpatched through one node 250 ms from a PostgreSQL 15 with an `en_US.UTF-8` database and little
data, under `./tidemark dev --postgres`. The machine ran other work throughout.

Two copies of each application served the same warm pages alternately, one of them connected straight to
PostgreSQL on the same machine. A figure is the mean over the pages of the median of five loads, for each of
three rounds.

| pages that write nothing | beside PostgreSQL, ms | through the far site, ms |
|---|---|---|
| Django 3.2's admin, 18 pages | 47 / 47 / 46 | 42 / 40 / 40 |
| Redmine 5.0, 23 pages | 130 / 125 / 127 | 129 / 103 / 111 |
| Gitea 1.25, 22 pages | 27 / 28 / 27 | 26 / 24 / 25 |

The worst single page of any round took 1.29 times as long through the site. A page that writes takes one
round trip more for each write, as Gitea's issue page does: 62 to 69 ms becomes 317 to 332.

Medusa 2.10, a shop that runs only on PostgreSQL, was not used in developing the site's SQL. A script called
its admin and storefront endpoints, and `tidemark.queries` gave the counts.

| warm | distinct reads answered in the site | calls |
|---|---|---|
| Browsing | 265 of 265 | 482 of 482 |
| Browsing and a checkout | 345 of 346 | 808 of 809 |

| pass-through at 250 ms | measured | target |
|---|---|---|
| A write; a transaction in one pipeline (medians of 55) | 254 ms; 254 ms | 255 ms |
| 10,000 clients on `max_connections = 100`, with 900 writes a second | no error; at most 54 connections | no error |
| Until a site's locks are free, when it is cut off; when its node is paused | 5.6 s; 5.9 s | 10 s |
| A write while 400 clients each pass through reads of 1 s, of which 37 run at once | 299 ms at the median, 500 at most | |

## Following PostgreSQL

These figures are of the mirror alone, with no sites. PostgreSQL 18 ran on the same machine, and pgbench made
durable one-row updates through 48 connections.

```sh
JAVA_OPTS=-Dseconds=8 bench/scripts/mirror follow 10000 30000 30000 0
JAVA_OPTS=-Dseconds=5 bench/scripts/mirror cost 200
bench/scripts/mirror copy 4000000 0
```

| the mirror | measured | target |
|---|---|---|
| p99 of its lag behind PostgreSQL at 30,000 commits/s, two runs, ms | 93, 94 | 100 |
| the same at 10,000/s, and flat out at 37,600/s | 57 and 106 | |
| what it costs an idle PostgreSQL with 200 tables, three runs, % of a core | 1.4 to 1.6 | 5 |
| fall in PostgreSQL's highest commit rate, of 43,000 to 46,000/s, % | 1.9, 5.6, 4.2 | 10 |
| first copy of 4M rows with one index, three runs, rows/s | 681,000, 895,000, 870,000 | 500,000 |

At the highest commit rate the mirror's connections use three quarters of one of
PostgreSQL's cores, so a server with no core to spare loses more than this one did.

[Comparing the mirror with PostgreSQL](compare-and-repair.md#what-it-costs) has the later figures for repairs, and for updates of
300,000 and 3M rows.

A transaction that is followed holds up every seal while it is sent and stored, so reads with a new token
wait for it. While a table that nobody read took those two updates, no read of the others was refused and
99.99% stayed local (`mirror beside 300000 3000000`, one run).

## Ways in

`WARM_SECONDS=4 RUN_SECONDS=3 bench/scripts/ways-in` gives one cache one core, and reads hits on 10,000
rows with no writes. This is one run, in thousands a second. Most of a single exchange is spent in the
kernel, so pipelining matters more than the kind of statement.

| way in | singly | 16 to a pipeline |
|---|---|---|
| Prepared | 57 | 469 |
| Prepared, over TLS | 20 | 243 |
| Unnamed | 55 | 290 |
| `bench hits`, with text rows; with binary rows | | 540; 365 |
| A simple query; the same with a token comment | 54; 49 | |
| `tidemark.use_token` | 65 | |
| `BEGIN READ ONLY`, a read and `COMMIT` | 21 | |
| Prepared, on 10,000 connections, their opening included | 26 | |
| A new connection for each read; the same with TLS and a password | 4.9; 0.29 | |
| `POST /v1/query` | 30 | |
| Rows of a large result; of `COPY TO`; of `COPY FROM` | 6,800; 3,100; 190 | |

## Beside Valkey

`CLIENTS=64 CLIENT_CORES=8 RUN_SECONDS=2 bench/scripts/compare hits` gives one core to a cache and to Valkey 9.1, and
compares a cached read with a `GET`. Cells give the median and range of three alternate runs, in thousands
a second. A second such comparison ran on the machine's other cores.
[The method](workings/benchmarks.md#side-by-side-with-postgresql-and-valkey) gives the warm-up and the clients.

| Client | Reads | Tidemark | Valkey | Ratio | Target |
|---|---|---|---|---|---|
| The same light client for both | Singly | 55 (55-69) | 77 (74-85) | 0.71 | 0.9, **missed** |
| | 16 to a pipeline | 465 (393-467) | 761 (705-777) | 0.61 | 0.9, **missed** |
| pgbench against `valkey-benchmark` | Singly | 49 (42-53) | 73 (73-76) | 0.66 | 0.9, **missed** |
| | 16 to a pipeline | 442 (342-453) | 726 (608-771) | 0.61 | 0.9, **missed** |

A hit does more than a `GET`: it decodes three messages and proves that its result is fresh. The cache also spends
12 to 15% of its one core on following the log and writing its disk. pgbench has every result described again, and
names each statement of a pipeline apart. Expect its rows from clients built on libpq.

## From 1 thread to 16

`RUN_SECONDS=2 WARM_SECONDS=15 bench/scripts/threads` reads hits on 10,000 rows from one cache, flat out and with no
writes. Cells give the median and range of three runs, in thousands a second. With 16 threads there were two runs.

| Threads | Singly | Share of linear | 16 to a pipeline | Share of linear |
|---|---|---|---|---|
| 1 | 76 (75-78) | | 624 (623-633) | |
| 2 | 139 (139-146) | 0.91 | 1,235 (1,170-1,252) | 0.99 |
| 4 | 245 (230-262) | 0.80 | 2,211 (2,192-2,244) | 0.89 |
| 8 | 437 (431-484) | 0.71 | 3,717 (3,631-3,967) | 0.74 |
| 16 | 907 and 949 | 0.76 | 6,744 and 7,361 | 0.71 |

The target of 0.8 of linear is **missed**. One hot query on 8 threads, read singly, gave 465,000 a second
(438,000-491,000), so its target of 500,000 is **missed** too. That is as quick as reads of many rows, so the threads
do not contend for the hot result. The cause of the shortfall is not established. The virtual cores are hardware
threads that share real cores, and at 16 threads the cache and its clients fill all 32.

## Disks, restarts and cold starts

These are the cases of `bench/scripts/disk`, with the standard run's traffic and one site at 250 ms, on one machine of 32 cores.
Each figure is one run, or gives each of its runs. No answer was wrong. `rate`, `restart` and `away` are of the built-in
database. The others ran in front of PostgreSQL 15 with `fsync` off. A † marks a run that was short of CPU.

| Part | Figure | Measured | Target |
|---|---|---|---|
| `small`: memory holds a tenth of the rows, and the page cache as much again | Reads that went home | None | 0.1%, met |
| | p99 at 8,000 reads/s a node | 4 to 6 ms once settled; 92 ms with the first seconds | 5, **missed** |
| `rate`: the same, with one node on four cores | Reads/s with a p99 under 5 ms | 2,100† | Twice a standby's. The standby missed 5 ms at every rate. |
| `restart`: `kill -9` of every cache of the site | Time from their start until 99% of reads are local | 5 and 5 s, of which 3 to 4 with no node up | 5, met |
| | Time until the p99 is under 5 ms | 8 and 10 s | |
| | Rows fetched again, and reads refused | None | None, met |
| `away`: the site has missed 1.8M writes | Rate of catching up | 144,000 a second, 48 times their rate | 10 times, met |
| `rolling`: the caches restart in turn | Reads that failed | 0 | 0, met |
| | p99 in the worst second | 96 ms, in a node's first second with clients; 5 seconds of 60 were over 5 ms | 5, **missed** |
| `new`: a site with empty disks joins a running home | Time from its first answer until 95% of reads are local | 6 and 12 s | 5, **missed** |
| | Reads refused | 0 and 45,000 | 0, **missed** |
| `cold`: two sites and home have all just started | Time until 95% of reads are local | 14 s | 5, **missed** |
| | Reads that failed | 207,000 | 0, **missed** |
| `memory`: all rows fit in memory | p99, and cores that the site used | 1.54 ms and 2.89 with a disk; 1.58 ms and 2.88 without | No slower with a disk, met |

Reads wait for up to 2.4 s in a restart, 5 s at a new site and 7 s in `cold`, mostly in their clients' pools. The
machine is full meanwhile, so if you can, [let a site warm first](../docs/deployment.md#7-let-the-site-warm). With few reads, five
sites were warm in 9 and 10 s from one home node of 8 cores.

With little memory the slow reads are searches, each of which may read a hundred places on the device. The p99
takes 12 to 30 s to settle, while the hot rows come into memory. Under
the same cap on the page cache, a PostgreSQL 15 standby with as much `shared_buffers` had a p99 of over 20 ms
in most seconds, even at 200 reads a second.

Following the log costs the disk's threads about 4 µs for each change.
[The journal](notes-on-runs.md#disks-restarts-and-cold-starts) has the limits of these runs.

## Under overload

Each row is one run of `tidemark dev` with one replica and default limits, on a machine whose other work
kept its load average near or above 100. Times are therefore upper bounds. Far sites are 80 ms away, and
"others" are one client that commits single rows and one that repeats cached reads.
[Overload](workings/overload.md) describes the limits at work.

| traffic | measured |
|---|---|
| 400 clients each read 30 MB at once | 128 were answered and 272 got `53000`. Others' slowest commit took 339 ms, and their slowest read 12 ms. |
| 32 writers, each with 3 MB of `RETURNING`, for 25 s | 574 committed and 1,577 got `53000`. None of the others' commits failed; their p99 was 250 ms. |
| `COPY TO` of 600 MB | 196 MB/s from the replica, and 36 MB/s at a far site |
| 10,000 shapes of query for 100 s, at a cache of 256 MB | No error, and never slower than in the first 10 s |
| A timeout, cancel or disconnect of a long read or write, at each kind of node | Every thread was idle within 0.15 s. |
| Four clients that search 50 MB with `ILIKE`, as reads and as updates | Others' p99 was at most 1.2 ms for reads, and 13 ms for commits. |
| A queue table, new and after a million deletes | 2,556 and 2,493 pops a second |
| Three times home's capacity for 15 s | Home answered at its full rate, and answered every read from 5 s after the end. |
| Warming 57 MB over 20 Mbit/s | 24 s, at 79% of the link's speed; 73% with three replicas. No reply of 20 KB took over 0.8 s. |
| An integer updated 400 times a second in rows of 100 KB | 29 bytes an update crossed the link, and at least 99% of reads stayed local. |
| One table written at twice that link's capacity, for 75 s | 100% of another table's reads stayed local, with a p99 of 3.8 ms. |
| A replica of `--memory 1g` under large reads, sorts and updates | At most 4.7 GiB resident, of the 5 that it is [allowed](../docs/deployment.md) |

## Recovery of the log

These times are simulated, so they show the protocol's own delays and leave out processor time and the
transport. The site is 250 ms away, no message is lost, and catching up gets 15 MB/s. Each figure is the worst
of 10 seeds. The *age of the proof* is the least `max_staleness` at which every cache could have served
throughout; reads are refused beyond 2,000 ms.

```sh
./tidemark test --projects cluster/feed --also-make -Dtest=RecoveryTimes -Dmeasure=true
```

| Case | Figure | ms |
|---|---|---|
| No fault | Age of the proof | 420 |
| The relay is killed | Until another takes over; age of the proof | 146; 770 |
| The relay is paused | The same | 546; 1,180 |
| Home has no leader for 1 s | Age of the proof | 1,430 |
| The relay alone is cut off from home | Age of the proof | 1,630 |
| One partition is `slow` | How far it trails the others | 361 |
| One partition lags for 60 s, at 3,000 writes/s | From healing until it has caught up | 927 |
| The site is cut off for 10 s, at 30,000 writes/s | From healing until it serves | 1,509 |

## At full size

Five far sites took **1.2M reads a second beside 30,000 commits for ten minutes**, with TLS, through a
series of failures, on the built-in database. No answer was wrong. Each site had ten machines, where the target is six.
The p99 of 5 ms was met at three sites, and **missed** at the site that was cut off and at one with a slow machine. It is one run.

| | |
|---|---|
| Machines | Virtual machines with 8 AMD EPYC cores and 32 GiB. Their speeds differ by a factor of two, and each one's traffic passes through a tunnel on its own cores. |
| Data | Scale 1: 40M users and 133M rows, which take 5.1 GB in a cache. Loading three replicas took 94 s. |
| Home | Three replicas with `--memory 8g`, and two caches with a generator each. |
| A far machine | One cache with `--memory 12g` and a `--data-dir`, and one generator whose clients use that cache. The sites were warm. |
| Links | 1% loss each way, and 1,500-byte packets. |
| Load | [52 generators](workings/benchmarks.md#several-generator-machines), with `--ca --tick 200 --scenario all --ramp 30 --warm-up 60 --duration 600`. Their checkers, collectors and compilers ran at a lower priority. |

| Round trip, ms | 250 | 200 | 160 | 120 | 80 | Target |
|---|---|---|---|---|---|---|
| Its own failure | | | A machine loses power | Cut off for 10 s | A partition lags | |
| p50, ms | 0.37 | 0.38 | 0.42 | 0.41 | 0.36 | |
| **p99, ms** | **2.6** | **4.1** | **37** | **5.2** | **3.3** | 5 |
| p99.9, ms | 6.5 | 18 | 90 | 2,200 | 15 | 20 |
| Reads over 5 ms or failed, % | 0.19 | 0.65 | 5.1 | 2.5 | 0.48 | |
| Reads refused | 0 | 0 | 0 | 2.2M | 0 | Only at the cut site |
| p99 of a read after its own write, ms | 14 | 15 | 47 | 301 | 17 | |

Of the answers, 768M were right and none wrong. Another 1.4M were in doubt, and 25,000 unchecked. The tail at 160 ms
comes from one machine, whose generator was itself 53 ms late at its p99. In a typical second, that site's other nine
machines had a p99 of 1.2 to 4.9 ms.

| Event | The worst second |
|---|---|
| One query is read 20,000 times a second; 300,000 rows are updated twelve times | A p99 of 4.8 to 27 ms by site, leaving out the one with the slow machine. |
| A partition lags for a minute | A p99 of 7.1 ms at its site, and 0.42% of reads went home. |
| The leader loses power | A p99 of 5.2 ms at most, again leaving out that site. Writes waited for up to 1.6 s, and their queue lasted over 15 s. |
| A far machine loses power, with its clients | It listened 3 s after its start and was ready after 22 s, from its own disk. It then served its share with a p99 of 1.8 ms; those answers were not checked. |
| A site is cut off for 10 s | It refused reads for 9 s. For 5 s after that, reads waited for up to 2.7 s. |

**Writes at home miss their p99 of 20 ms.** They took 19 ms at the median, 46 ms at the p99 of a typical second, and
1.1 s at the p99 of the whole run. The leader's machine is about 70% busy at this rate, so it works off a queue slowly.

With no failures, eight machines a site had a p99 of 4.7 to 8.5 ms, and six had 9 to 650 ms. With only one site
running, so that the hosts were less busy, six had 3.2 ms.

### In front of PostgreSQL

The same machines ran in front of a PostgreSQL 15 of 8 cores, with one home node, which copied the 133M rows in 236 s.
Home's applications could commit about 4,500 writes a second through Tidemark, and 9,500 straight to PostgreSQL,
whose cores were the limit both times. So this run had 3,000 writes a second, no failures, and 45 timed seconds, with
192 connections to each cache. Of its answers, 74M were right and none wrong.

| Round trip, ms | 250 | 200 | 160 | 120 | 80 |
|---|---|---|---|---|---|
| p99, ms | 5.2 | **5,000** | 3.7 | 2.3 | 3.1 |
| p99.9, ms | 12 | 5,100 | 8.6 | 5.4 | 7.7 |

No read left its site. At 200 ms a tenth of the reads queued in their clients for a free connection, and 52,000 found none.
The cause is not known.

**The sites must be fully warm before they take this load.** With a quarter of the rows still missing, the misses
overloaded the one home node and PostgreSQL, and nearly all reads failed, at warm sites too, until the load was taken away.
Warming five sites from one home node took over a quarter of an hour; it has not been timed at this size since sites [share their blocks](packing-once.md).

### A site of 150 caches

Fifty of the machines each ran three caches with `--threads 1 --memory 1g` as one site, 80 to 250 ms from the built-in
database. They share the rows, so 59% of reads took a hop to another cache. Once warm, the site took 242,000 reads a
second beside 30,000 commits for 30 s, with a p50 of 2.5 ms and a p99 of 65 ms. No read failed, and all 11.5M answers were right.
Started empty under a load that reached this rate in 100 s, it failed most reads, so let such a site warm first.
