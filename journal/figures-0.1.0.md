# The figures of release 0.1.0

Everything here was measured on release 0.1.0, or on the builds that led up to it, and stood in that
release's manual. A cache then served from one thread, so a machine ran several, and it had no disk. The
database was always the built-in one. "Now" in these tables means 0.1.0, and the baseline is
[the first working version](baseline.md). [Performance](../docs/performance.md) has today's figures, and
[another file](failures-0.1.0.md) has that release's figures under faults.

Apart from those [at full size](#at-full-size), figures are from 32-core AMD EPYC virtual machines with
125 GB, which ran the whole cluster, the emulated links and the load generator at once. Their hosts had other tenants, and a wake-up or a
system call costs more there than on hardware. [Running benchmarks](workings/benchmarks.md) gives the method,
and [failures at scale](failures-0.1.0.md) the figures under faults.

## The standard run

Fernway at scale 0.1: 13.3M rows, 24,000 reads/s at each of two far sites, 3,000 writes/s, 1% loss
each way, and three nodes of 2 GiB a site. The baseline is the tag `baseline`, which caches results
only. Cells give the median and range of three runs, on seeds that nothing was tuned on. The baseline's
are from another machine of the same kind.

```sh
bench/scripts/standard --seed 31 --warm-up 45 --duration 40                          # to 33
SERVERS=../baseline bench/scripts/standard --seed 21 --warm-up 30 --duration 30      # to 23
```

| | site at 80 ms | site at 250 ms | target | baseline, 80 / 250 ms |
|---|---|---|---|---|
| p50 of reads, ms | 0.26 | 0.26 | | 0.85 / 0.91 |
| **p99 of reads, ms** | **1.77** (1.60-2.06) | **1.89** (1.72-1.97) | 5 | 89 (87-90) / 259 (257-260) |
| p99.9, ms | 5.5 (5.3-5.9) | 5.5 (5.4-6.2) | | 93 / 264 |
| **reads over 5 ms, %** | **0.13** (0.12-0.17) | **0.14** (0.13-0.18) | 0.1, **missed** | 35.7 / 36.7 |
| reads that waited for home, % | 0.000 | 0.000 | | 35.5 / 36.3 |
| p99 of a read after its own write, ms | 2.8 (2.7-3.5) | 3.2 (2.8-3.3) | 10 | 90 / 261 |
| p50 of a write from the site, ms | 83.5 | 254 | round trip + 5 | 84.5 / 255 |
| seconds from empty to 99% local | 11 (11-12) | 15 | | never |

| | now | baseline |
|---|---|---|
| database reads per 1,000 client reads (target 5) | 0.00 | 365 (362-366) |
| a write at home, p50 / p99 ms | 1.7 / 8.2 | 2.4 / 10.8 |
| cores used by the database | 1.6 | 9.9 |
| cores used by a site | 1.9 | 3.5 |
| answers checked, and wrong | 9.3M, 0 | 8.7M, 0 |

No operation failed in the timed part. Starting empty under the full traffic, **24,000 to 59,000 failed**
during the warm-up, as nodes [shed misses](workings/cache.md#going-home). Loading took 13 to 14 s. A node held
about 470 MB of rows, and was resident in 3.8 GiB because it claims its whole heap at the start.

## Other workloads

The same cluster and rates, with text, UUID and composite keys. One run of 20 s each; pairs are the
sites at 80 and 250 ms. Neither read the database once warm, and no answer was wrong.

| `--workload` | p99, ms | over 5 ms, % | p99 after own write, ms | seconds to warm |
|---|---|---|---|---|
| `brokerage` | 2.85 / 2.85 | 0.16 / 0.22 | 5.3 / 5.8 | 13 / 14 |
| `tracker` | 1.99 / 1.88 | 0.12 / 0.11 | 4.9 / 4.4 | 6 / 12 |

## Memory for a quarter of the data

`SITES=ap=250 MEMORY=50m bench/scripts/standard --ramp 15 --warm-up 40 --duration 20`, on 16 cores
beside a second cluster. Two runs, and one of the baseline:

| | now | baseline, same memory |
|---|---|---|
| reads that waited for home, % | 20.0, 20.1 | 45 |
| database reads per 1,000 | 186, 186 | 452 |
| p99 of all reads, ms | 260, 264 | 270 |
| p99 of reads answered in the site, ms | 9.5, 12.4 | 10.8 |
| reads over 5 ms, % | 23, 26 | 48 |

The tail of local reads depends on the heap, which follows from `--memory`. With
`TIDEMARK_JAVA_OPTS='-Xms3g -Xmx3g -XX:+AlwaysPreTouch'` their p99 was 7.5 ms.

## A node killed at peak

`SITES=ap=250 NODES=10 MEMORY=256m bench/scripts/standard --scenario kill`, one run. The ten nodes share
the data, so 48% of reads take a hop, and the p99 was 2.8 ms. In the second of the kill it was 63 ms,
and in the next 2.7 ms (target: under 5 ms within 10 s). No read went home, and none failed but the
113 in flight through the dead node. With a second cluster on the machine, the p99 was 5.7 ms before
the kill and did not get under 5 ms after it.

## Beside PostgreSQL and Valkey

`RUN_SECONDS=3 bench/scripts/compare`, with PostgreSQL 18.6 and Valkey 9.1, on a machine that ran
nothing else. Cells give the median and range of three alternate runs, in thousands a second.
PostgreSQL's reads are from a hot standby, and whichever system is read takes 3,000 writes/s.
[The method](workings/benchmarks.md#side-by-side-with-postgresql-and-valkey) gives the warm-up and the clients.

| one core, `pgbench -M prepared` | Tidemark | PostgreSQL | ratio | target |
|---|---|---|---|---|
| point read | 48 (40-48) | 16 (15-16) | 3.1 | 1.6, met |
| range | 39 (38-40) | 12 (11-12) | 3.4 | 2, met |
| search | 18 (16-19) | 0.86 (0.80-0.92) | 21 | 20, met narrowly |
| point read, pipelines of 16 | 393 (373-403) | 74 (68-84) | 5.3 | 5, met narrowly |
| range, pipelines of 16 | 135 (129-185) | 31 (27-33) | 4.3 | 10, **missed** |
| search, pipelines of 16 | 53 (49-55) | 1.0 (0.84-1.1) | 52 | 100, **missed** |

Three ranges in four are too rare to have a kept result, and are computed from held rows. Searches
are kept and [patched](workings/cache.md#patching) as prices change. Both spend most of their time waiting for
memory. The search figures follow 40 s of searches; after 5 to 20 s, an earlier build did 10 to 12.

| one core, a hit against `GET` | Tidemark | Valkey | ratio | target |
|---|---|---|---|---|
| the same client | 49 (37-54) | 56 (52-62) | 0.87 | 0.9, **missed** |
| the same client, pipelines of 16 | 665 (472-705) | 808 (759-839) | 0.82 | 0.9, **missed** |
| pgbench against `valkey-benchmark` | 49 (43-52) | 79 (58-79) | 0.62 | |
| the same, pipelines of 16 | 404 (361-409) | 744 (710-756) | 0.54 | |

pgbench has every result described again, and names each statement of a pipeline apart. Expect the
last two rows from clients built on libpq.

| | Tidemark | PostgreSQL | ratio | target |
|---|---|---|---|---|
| Fernway mix per CPU second, three cores, flat out (144,000/s offered) | 38 (38-39) | 8.0 (7.7-9.5) | 4.8 | 4, met in this run |
| the same, 24,000/s offered | 13 (13-14) | 8.5 (8.3-10) | 1.5 | |
| durable single-row commits, four cores | 53 (50-59) | 21 (16-22) | 2.6 | 2, met |

The host was short of CPU during these three rows, and the mix's margin is within that noise: against
the standby's best run it is 4.0, and two single runs of an earlier build gave 3.6 and 3.8. At 24,000/s
the pinned nodes kept up, with a p99 of 4, 30 and 134 ms in the three runs, and the standby did not. A
node costs three times as much for each read when it has time to sleep between reads.

## Ways in

`WARM_SECONDS=5 RUN_SECONDS=4 bench/scripts/ways-in` gives one cache node one CPU, and reads hits on
10,000 rows with no writes. This is one run, with 32 clients unless stated. Another, on a different
machine of the same kind, was up to twice as quick.

| way in | per second | CPU for each, µs |
|---|---|---|
| prepared | 41,000 | 24 |
| prepared, 16 to a pipeline | 401,000 | 2.5 |
| the same through `bench hits`, text rows | 404,000 | 2.6 |
| the same, binary rows | 453,000 | 2.3 |
| unnamed | 40,000 | 25 |
| unnamed, 16 to a pipeline | 265,000 | 3.8 |
| simple query with a literal | 42,000 | 24 |
| the same with a token comment | 43,000 | 23 |
| `tidemark.use_token` | 50,000 | 20 |
| `BEGIN READ ONLY`, a read and `COMMIT`, sent one by one | 15,000 | 65 |
| prepared, 10,000 connections, their opening included | 24,000 | 39 |
| a new connection for each read, 4 clients | 4,300 | 229 |
| `POST /v1/query` | 27,000 | 36 |
| rows of a 10,000-row result, 4 clients | 5,100,000 | 0.20 |
| rows of `COPY TO`, one client | 2,700,000 | 0.34 |
| rows of one `COPY FROM` of a million, up to its commit | 156,000 | 1.7 |

Every exchange costs about 20 µs here, most of it in the kernel, so pipelining matters far more than
the kind of statement. That run's three nodes were ready in 6.9 s. On a busy machine, `tidemark cache`
with its default 1 GiB passed `/readyz` after 3.2 to 3.8 s in three starts.

## Following the log

`NODES=2 bench/scripts/following` gives a far cache's processor time, all threads counted, at scale
0.03 with 28,500 writes/s made at home and no reads. The caches had two cores between them, on a
machine whose other cores were busy. The target is under 10% of a core on a node that is not a relay.

| % of a core | following | with no writes |
|---|---|---|
| holding every row, median and range of three runs | **7.9** (7.5-8.7) | 3.8 (2.8-4.3) |
| holding a fifteenth (`NODES=15 MEMORY=16m`), the 14 nodes of one run | 6.8 (6.4-9.8) | 3.5 (3.0-4.2) |
| holding every row, while the site makes 300 writes/s itself (`WRITERS=all`), two runs | 10.4 and 13.1, **missed** | 3.0 and 6.2 |
| the relay, in the first row's runs | 15.2 (15.1-16.1) | 8.2 (6.9-9.1) |

A site's own writes make home send its frames sooner, and each frame is a wake-up. The third row is
therefore the one to expect at the full Fernway load; in its lower run home fell behind, at 27,000
writes/s.

## Sizing

| resource | rule of thumb, from Fernway |
|---|---|
| rows in a cache | 35 bytes a row, secondary indexes included. Read your own from `tidemark_held_bytes`. |
| `--memory` | Rows take up to 80% of it. Give a node 1.4 times the data for reads with no hop; or each machine's nodes twice the data between them, so that hops stay on the machine; or a site four times, so that a dead machine's share is already held. With less than twice in a site, reads go home and the p99 is a round trip. |
| machine memory | 1.5 times `--memory` plus about 1 GiB a node. |
| cache cores | 8,000 to 10,000 reads/s a node keeps the p99 under 5 ms, with a read in ten a 100-hotel search. Leave each node a little more than one core, for its collector and compiler. Flat out, a node serves about four times that. On 8-core machines shared with the clients, 5 nodes kept that p99 at 8,000 reads/s a machine, and 10 nodes did not at 16,000. |
| a cold site | It needs spare CPU. At full traffic from empty reads wait for seconds and some are shed, so send traffic to a new site gradually. |
| database | Under 2 cores at 3,000 writes/s with warm caches. It used 10 when 17,000 reads/s reached it, and the leader 4 at 30,000 writes/s. |
| `--site-reads` | What one replica's cores and network can answer, divided by the sites. It does not adapt, and a cold site uses all of it. |

## One large update

One `UPDATE` through a replica's SQL port, on six AMD EPYC cores, with 3,000 small writes a second on
the same table. Times are the median and range of three runs. The heap was sampled by full collections,
in a run of its own with no other writes.

| rows of Fernway's `nights` | seconds | rise in live heap, MB |
|---|---|---|
| 300,000 | 0.39 (0.35-0.51) | 24 |
| 3,000,000 | 3.2 (2.7-3.6) | 188 |

## The built-in database alone

These are from [`StoreBenchmark`](workings/benchmarks.md#single-parts). With `commits=30000` given five times, on a quiet machine of 32 AMD EPYC cores, all three replicas
syncing to one disk. Cells give the median and range over three runs.

| three replicas in one process | |
|---|---|
| 30,000 commits/s, p50 / p99 in ms, of each 10 s after the first 20 | 2.8 (2.7-3.3) / 5.4 (4.5-7.8) |
| the same, p99 of the first and second 10 s, straight after the start and the load | 215 (142-236), 13.5 (9.2-13.8) |
| 1,000 commits/s, p50 / p99 in ms | 2.5 (2.4-2.6) / 3.2 (3.2-3.5) |
| commits/s with 1,000 clients | 145,000 (144,000-162,000) |
| seconds from cutting the leader off to the next commit | 0.70 (0.66-0.76) |

## Links between sites

```sh
JAVA_HOME=/path/to/jdk-25 cluster/transport/link-benchmark 30
```

A replica, a cache and an emulated link of 250 ms run in one process. The log is a frame of 100 to
4,000 bytes every 1.5 ms and one of 200 KB every 5 s, 11 Mbit/s in all. Beside it go 500 requests a
second, with replies of 1,000 bytes. Lag is the time beyond the link's own delay, in order for the
log, with a lost frame counted as a round trip late. Bytes are those on the wire from home, per
byte of message.

Each row is one run of 30 s on a 32-core AMD EPYC virtual machine with a load average of 29 to 43,
several rows at a time. The tail includes that noise, as the first row shows.

| link | log lag p50 / p99 / p99.9, ms | frames lost of 20,000 | request lag p50 / p99 / p99.9, ms | bytes | bulk, MB/s |
|---|---|---|---|---|---|
| no loss | 0.6 / 3.6 / 6.3 | 0 | 1.2 / 5.6 / 9.7 | 2.15x | |
| 1% loss | 0.6 / 4.3 / 7.8 | 0 | 1.2 / 6.2 / 13 | 2.57x | |
| 5% loss | 0.7 / 4.2 / 9.3 | 0 | 1.2 / 6.4 / 13 | 3.51x | |
| 1% in bursts of 5 ms | 0.7 / 29 / 32 | 0 | 1.2 / 31 / 34 | 3.50x | |
| 1%, with bulk | 0.8 / 5.6 / 10 | 0 | 1.5 / 8.1 / 14 | 1.15x | 36.3 |
| 5%, with bulk | 1.5 / 13 / 22 | 0 | 3.1 / 18 / 31 | 1.24x | 32.5 |
| 1%, 200 Mbit/s, with bulk | 1.4 / 14 / 18 | 0 | 2.4 / 15 / 21 | 1.24x | 15.4 |
| the same, queue of 10 ms instead of 100 | 1.6 / 231 / 249 | 19 | 2.7 / 13 / 29 | 1.23x | 16.1 |
| 1%, 50 Mbit/s, with bulk | 2.6 / 39 / 42 | 0 | 3.1 / 41 / 254 | 2.00x | 0.9 |
| 1%, 25 Mbit/s | 23 / 79 / 86 | 0 | 7.5 / 83 / 321 | 1.37x | |
| 1%, 12 Mbit/s (less than is offered) | 6,500 / 7,100 / 7,400 | 10,766 | 3.8 / 20 / 266 | 0.71x | |

The same command also measures these. Ranges cover two or three runs.

| | |
|---|---|
| A new request answered after a 10 s cut heals, its own 250 ms included | 0.79 to 1.0 s |
| CPU to take and answer a 200-byte message in a site, without TLS | 0.4 to 0.7 µs with 64 in flight, 12 to 31 µs alone |
| A reading of the clock | 31 to 41 ns |
| The emulator's lateness at 100,000 packets/s | p50 0.3 to 0.5 ms, p99 1.6 to 12 ms |
| 750 caches at five sites, in one process (one run) | All connected in 4.5 s. Keep-alives took 11% of a core on the replica. |

## Time to recover, on one machine

[Testing](workings/testing.md#time-to-recover) explains the columns.

From `testing/check/scripts/all`: three replicas, and two caches each at home and at sites 80 and 250 ms away
with 1% loss; about 1,900 reads and 120 writes a second. Two clusters at a time shared 16 cores of a
busy machine. On `63406cd` the six runs judged 1,115,000 writes and reads at caches, and no promise
was broken.

| fault | no commit | no read | recovery |
|---|---|---|---|
| A cache killed; stopped; killed and wiped | 0.1 | 0.3 | 2.4; 4.5; 3.2 |
| A cache paused; cut off | 0.0 | 0.2 | 0.0; 0.6 |
| A cache added | 0.1 | 0.8 | 5.8 |
| The relay killed; paused for 6 s; cut off | 0.1 | 0.1; 0.4; 0.0 | 7.3; 3.0; 0.2 |
| All of a site's caches killed | 0.1 | 0.2 | 4.5 |
| A site cut off for 3 s | 0.1 | 0.1 | 1.5 |
| Four partitions slow; lagging; the whole log stalled | 0.1 | 0.1; 0.1; 0.3 | 0.3; 0.2; 0.2 |
| The leader killed; killed and wiped | 1.1; 0.5 | 0.3; 0.2 | 13.5; 10.2 |
| The leader stopped; paused; cut off | 0.3; 0.8; 0.7 | 0.2; 0.0; 0.5 | 7.8; 0.1; 0.3 |
| A follower killed; killed and wiped | 0.1 | 0.3 | 10.2; 13.6 |
| A follower paused; cut off | 0.1 | 0.1; 1.0 | 0.0; 1.0 |
| All three replicas killed for 1 s | 14.5 | 13.0 | 13.2 |

Only the last made any read fail at a cache that the fault spared.

## The simulator

| Command | Commit | Result | Time, on a shared 32-core machine |
|---|---|---|---|
| `simulate --seeds 100000 --threads 12` | `fe54467` | No broken promise in 56.7 million answered reads, 9.5 million confirmed writes and 700,000 faults | 21 min |
| `simulate --site-nodes 150 --seeds 3` (753 caches) | `8bf419e` | No broken promise in 400,000 answered reads and 101 faults | 2 min, 14 GB heap |

## At full size

Five far sites of 150 caches took **1.21M reads a second beside 30,000 commits for ten minutes**, and no
answer was wrong. The p99 of 5 ms was met at the site that had 30 machines. It was **missed** at the four
that had about 15, whose cores are about 70% busy at that load. It is one run.

| | |
|---|---|
| Machines | 95 virtual machines with AMD EPYC cores, 8 each (4 for home's caches), and 4 GiB a core. Their speeds differ, and each one's traffic passes through a tunnel on one of its own cores. |
| Data | Scale 1: 40M users and 133M rows, loaded into three replicas in 226 s. |
| Home | Three replicas with `--memory 8g --site-reads 3000`; three caches. |
| A far machine | 5 to 11 caches with 10 GB of `--memory` between them, so each machine holds all the rows; and one generator, whose clients use that machine's caches. |
| Links | 1% loss each way, 1,500-byte packets. No TLS. |
| Warming | All five sites at once, at 200 reads a second: 98 to 100% local after 135 s. |
| Load | [92 generators](workings/benchmarks.md#several-generator-machines), with `--scenario all --ramp 160 --warm-up 180 --duration 600`. |

Every site had the twelve bulk updates and the hot query. The nearest also had a minute's lagging
partition, and in the middle of it a machine with ten caches lost power, with its clients.

| round trip, ms | 250 | 200 | 160 | 120 | 80, with the faults |
|---|---|---|---|---|---|
| machines | 30 | 15 | 15 | 14 | 15, then 14 |
| reads a second | 243,600 | 243,600 | 243,600 | 243,600 | 232,400 |
| p50, ms | 0.33 | 0.77 | 0.48 | 0.72 | 0.89 |
| **p99, ms** | **3.2** | **34** | **24** | **21** | **36** |
| p99.9, ms | 10 | 1,260 | 190 | 570 | 870 |
| reads over 5 ms, % | 0.36 | 10 | 5.6 | 7.1 | 12 |
| reads that went home, % | 0.000 | 0.002 | 0.001 | 0.002 | 0.006 |
| reads refused | 0 | 0 | 0 | 0 | 357 |
| p99 of a read after its own write, ms | 17 | 57 | 43 | 36 | 69 |
| p50 of a write from the site, ms | 266 | 218 | 176 | 137 | 98 |

- **Answers:** 791M right and none wrong. 215,000 were in doubt and 17,000 unchecked, with the dead
  machine's generator gone. No write failed.
- **The first bulk update** made reads wait for up to 3 s, for about ten seconds, on the crowded machines,
  and for 0.3 s on the others. The next eleven did not, so we suspect the compiler.
- **The lagging partition** sent 0.03% of its site's reads home, and had caught up 3 s after healing.
- **Home** did at most 1,988 reads a second. A write there took 16 ms, and 128 ms at p99 (295 during the
  bulk updates), with the leader's tunnel 85 to 89% busy.

### From 3 nodes to 150

On the same machines, each node was offered 8,000 reads a second for 25 s, with 30,000 writes a second
at home and no checking. Cells give the median and range over machines.

| | three sites of 3 nodes, a machine each | one site of 150, on 30 machines | target |
|---|---|---|---|
| reads per CPU second | 9,960 (8,600-10,900) | 10,400 (8,850-13,700) | a fall of 20% at most, met |
| reads that took a hop, % | 32 | 44 | |
| log sent to the site before redundancy, kB/s | 655 | 655 | the same, met |

The large site had been running for longer, which favours it. This holds while each machine has room for
a copy. Otherwise hops cross the network, and these machines' tunnels filled at about 15,000 reads a second.

### Three replicas on separate machines

Through home's three caches, for 20 s. Each commit makes two round trips of about 2.6 ms.

| commits a second | p50 / p99, ms | target |
|---|---|---|
| 30,000, two runs | 7.3 / 13 and 12 / 36 | p99 of 10, **missed** |
| 60,000 | 14 / 198 | the rate is met |

## Time to recover, on separate machines

Virtual machines of 2 AMD EPYC cores, set up by the [deployment guide](../docs/deployment.md) with TLS and
passwords but without systemd: three replicas, a cache at home, and three caches on two machines
250 ms away with 1% loss and 1,500-byte packets. The checker ran on a seventh with `--speed 2`,
for about 1,200 reads and 100 writes a second. A power loss drops all that was not synced to disk.

| fault | no commit | no read | recovery |
|---|---|---|---|
| The leader loses power for 5 s | 1.5 | 0.0 | 18.5 |
| A follower loses power for 5 s | 0.1 | 0.2 | 16.3 |
| All three lose power for 5 s | 18.8 | 17.4 | 19.1 |
| The same for 3 s, with their clocks set back 10 minutes | 21.3 | 19.1 | 18.4 |
| The leader is cut from the other replicas, and not from the caches | 1.3 | 0.0 | 2.2 |
| The leader's machine is destroyed | 0.5 | | |
| Its replacement starts on an empty disk | 0.1 | 0.1 | 52 |
| All three disks are full for 20 s: writes get `53000`, and reads go on | 20.9 | 0.2 | 1.1 |
| Clocks jump 5 and 10 minutes, home's and the far site's in opposite directions | 0.3 | 0.0 | 0.3 |
| The far site is cut for 8 s: from home; to home; both ways | 0.2 | 0.0 | 2.1; 1.5; 1.7 |
| 5% loss each way | 0.1 | 0.3 | 0.0 |

In 1,090,000 operations no result was wrong or too old, and no write was lost or repeated. One
statement, sent to a replica in its first seconds after a power loss, waited 5.25 s. Those runs
allowed 4.5 s for home's answer, and it is now 4 s. They also predate reads at followers and the
present settings of the Raft log. With those settings, all three replicas lost power together four times
in 80 s, under 24 inserting clients and repeated updates of 100,000 rows. All 101,554 confirmed inserts
were there afterwards, and each of the 85 confirmed updates had been applied once, to every row.

If something else takes the room that a replica frees on a full disk, the replica cannot close
timestamps, so reads are refused too. When that happened at all three, service returned 7 s after
there was room, with nothing lost.
