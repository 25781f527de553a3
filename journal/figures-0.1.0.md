# The figures of release 0.1.0

Everything here was measured on release 0.1.0, or on the builds that led up to it, and stood in that
release's manual. A cache then served from one thread, so a machine ran several, and it had no disk. The
database was always the built-in one. "Now" in these tables means 0.1.0, and the baseline is
[the first working version](baseline.md). [Performance](../docs/performance.md) has today's figures, and
[another file](failures-0.1.0.md) has that release's figures under faults.

<!-- more -->
## One large update

One `UPDATE` through a replica's SQL port, on six AMD EPYC cores, with 3,000 small writes a second on
the same table. Times are the median and range of three runs. The heap was sampled by full collections,
in a run of its own with no other writes.

| rows of Fernway's `nights` | seconds | rise in live heap, MB |
|---|---|---|
| 300,000 | 0.39 (0.35-0.51) | 24 |
| 3,000,000 | 3.2 (2.7-3.6) | 188 |

## The built-in database alone

These are from [`StoreBenchmark`](../docs/benchmarks.md#single-parts). With `commits=30000` given five times, on a quiet machine of 32 AMD EPYC cores, all three replicas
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

[Testing](../docs/testing.md#time-to-recover) explains the columns.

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
