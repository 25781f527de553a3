# What makes the tail

## The problem

With one process to a machine, four cores held a p99 of 5 ms up to about twice a hot standby's rate on
`brokerage` and `tracker`. The target was four times. The search for the highest rate stopped at
85,000 to 97,000 reads a second on all three workloads, though they differ greatly in their work, and
with only 3.0 to 3.15 of the 4 cores busy and a median of 0.15 ms. So something other than the cost of
a read was ending it.

Unless stated, figures are from quiet 32-vCPU AMD EPYC (family 25) virtual machines, with two or three
experiments side by side on cores of their own, one run each. A vCPU there is a hardware thread whose
sibling may be busy, and the same build cost 20 µs a read in one run and 27 in another. Differences of
a fifth between single runs therefore show nothing.

## Finding the cause

Percentiles say nothing about causes, so we logged the due time of every read slower than 3 ms, grouped
those into episodes, and set each beside the collector's log and a sample every 10 ms of each thread's
run time and time spent waiting for a core (`/proc/PID/task/*/schedstat`). `brokerage` ran at a fixed
120,000 reads a second on four cores.

| episode | the loops ran, cores | and waited for a core | what else ran |
|---|---|---|---|
| 130 ms, 8,556 slow reads | 2.88 | 0.91 | nothing |
| 170 ms, 3,297 | 2.98 | 0.79 | nothing |
| 120 ms, 5,811 | 2.90 | 0.91 | the collector, 0.50 |
| 4,480 ms, 483,497 | 3.01 | 0.98 | RocksDB's compaction, 0.68 |

Three cores running and one waiting means that **two loops shared a core**, in the first two rows with
another core idle. The kernel had put them there and took over 100 ms to part them. In the last two,
lowering a background thread's priority had done nothing, because priority divides a core, and the
kernel had given that thread a core to itself.

I had guessed the collector, since the bad seconds came about as often as its cycles. It was at most
half of it.

## What each design gave

Twelve seconds at 120,000 reads a second:

| | reads over 3 ms | each second's p99, ms |
|---|---|---|
| loops free to move, polling for 50 µs before they sleep; a compaction ran | 755,416 | 1.2 to 255 |
| loops free to move, no lanes; no compaction | 22,526 | 0.7 to 6.8 |
| **each loop kept to a core**, polling; no compaction | 17,128 | 0.5 to 4.6 |
| the same with a 12 GB heap and no disk | 7,306 | 0.3 to 6.0 |
| G1 with huge pages (pauses up to 15 ms) | 105,008 | 2.5 to 42 |
| generational Shenandoah with huge pages | 1,148,239 | 5.4 to 434: it could not keep up |
| ZGC with `-XX:ZTenuringThreshold=1`, no disk | 320,759 | 0.5 to 34 |

Only the pinned runs had no long episode with a whole loop waiting. We pin when there are exactly as
many loops as allowed cores, since only then is it clear that the node owns them. A thread inherits its
parent's core, and the JVM and RocksDB start threads at any time, so `ThreadPlacement` looks for new
threads twice a second. Before that, RocksDB's threads started too late to be given a priority at all.

An earlier step had lowered the priorities of the compiler, the collector and the workers, and
shortened every thread's turn to 200 or 400 µs. At 24,000 reads a second that gave a p99 of 0.5 to
1 ms, where ZGC alone gave 1, Shenandoah 2 to 3 and G1 3 to 4. The collector's `nice` is only 5. At 19
it held the same rate on `tracker` (90,000 against 85,000) but fell behind, and the process grew from
3.35 to 3.87 GiB.

## Polling, lanes and connections

With the loops pinned, one search each:

| | highest rate | at half of it, p99 and p99.9 in ms |
|---|---|---|
| `brokerage` | 107,000 | 2.8, 7.2 |
| the same with 144 connections in place of 512 | 112,000 | 2.7, 5.9 |
| **the same, polling for 40 µs before sleeping** | 131,000 | 0.6, 1.9 |
| `tracker` | 125,000 | 0.5, 2.4 |
| the same with 144 connections | 122,000 | 0.6, 2.5 |
| the same with no lanes, so that connections never move | 128,000 | 2.3, 4.3 |

The host was taking 2 to 3% of the vCPUs' time during these runs. We read the gain from polling as a
sleeping vCPU waiting for the host, but it rests on one run. We kept it, only while waits are short, so
a quiet node pays nothing; at half the highest rate it costs about 0.6 of a core. Lanes gained no rate
here. This generator reuses whichever connection answered last, which evens the loops out by itself; a
pool that always prefers its first connections does not.

## Huge pages

ZGC's heap is a file in memory, and Linux gives such files huge pages only if `shmem_enabled` says so,
which by default it does not. [Earlier](hit-path.md#the-collector-again) we had declined to ask with
`MADV_COLLAPSE`, as overruling the operator. We now think that was wrong. The kernel has a separate value,
`deny`, for forbidding it, and the usual `enabled=madvise` says that programs which ask may have them.
We do not ask where that is `never`.

`HeapClaim` already filled the file in the background. It now collapses each 2 MB as it goes, and the
JVM's later mappings take whole huge pages: 2,060 of 2,184 MiB were mapped so. That also spares the loops
511 of 512 page faults. (My first version touched each page with a volatile read whose value went
nowhere. The compiler dropped it after some hundreds of megabytes, so larger heaps were claimed only in
part. The searches in the table above may have had that fault; the final figures did not.) `brokerage` held 97,000 reads a second against 90,000, and `fernway` about
85,000 (that search ran out of time) against 73,000.

## What a read costs

A saturated node on `brokerage`, before the steps below, in percent of the process:

| | |
|---|---|
| `send`, which on loopback also delivers the packet to the client | 34 |
| `recv` | 7 |
| running queries over held rows | 14 |
| Netty's buffers, queue and pipeline | about 10 |
| decoding `Bind` and rendering the reply | 8 |
| finding and checking a kept result | 4 |
| `tidemark.use_token` | 3.5 |
| following the log, QUIC included | 5 |

| step | effect |
|---|---|
| Short replies go straight to the socket, and short requests land in one buffer a thread | Netty's share of a reply fell from 5% to about 1% |
| A `SELECT` with no `FROM` skips the operators | `use_token` from 3.5% to 1.6% |
| Reads are no longer counted twice, and a timestamp's digits are kept | under 1% each |
| The compiler's default inlining; huge pages for code; ordinary object headers | Nothing: 15.6, 15.7 and 15.6 µs of user time, side by side on a busy machine. Not taken. |

What is left in Java is mostly waiting for memory: a read of a random account misses the cache in the
table of results, the tree, the page and the row. No method has more than 2%.

**Not built, and why.**

- *A hit that allocates nothing.* A read allocates about 6 KB in some sixty places, none above 5%. The
  run with a 12 GB heap bounds what fewer collections could give, and the collector takes only 0.06 of
  a core.
- *Point reads that never keep a result.* A key that is read seldom already keeps none. For a hot one, a
  kept result and a run each cost four or five cache misses.
- *Leaving out `ParameterStatus`.* Clients take their tokens from it. It is 0.6%.
- *io_uring* had [already not paid](hit-path.md#the-straight-path). At saturation `epoll_wait` is 3%, and
  the cost of `send` is TCP's, not the call's.
- *Overlapping the cache misses of different connections' reads,* as a pipeline's are. It could hide
  perhaps half of the 15% spent finding pages and results, but must work out each range twice.
- *The ahead-of-time cache.* In JDK 25 it holds classes and profiles, not code, and needs a training run
  on the very JDK that will run it. A rehearsal gets the profiles with no step in the build.

## Rehearsing

The optimising compiler leaves out branches that it has never seen taken. A node that had run for
minutes without a bulk update threw away its compiled reads at the first, and ran both those and the
update's own code in the interpreter. A cache now reads made-up rows for up to 1.5 s while it joins the
log, with writes and bulk updates going on, through the real protocol code.

Side by side at 24,000 reads a second, the slowest read around the first update of 300,000 rows took
40 ms with the rehearsal and 126 ms without. Two later runs with it, and with polling, gave 14 and 27 ms.

It uses no socket. A stand-in channel would take one of the two places in which the compiler remembers
each call's classes, and leave Netty's calls slower for good.

## Finding the highest rate

The search climbed once, and often stopped on a compiler that had not met such a rate yet. That is why
single runs of `fernway` had ranged from 26,000 to 51,000. It now climbs twice, for every system.

## Many caches on one machine

Placement used to give each *machine* a copy of the rows, so that hops stayed on loopback, and the log's
tree entered each machine once. With one process to a machine both were dead weight, and went. One thing
stays: a block's second copy is on another host than its first. Without it, a site that still runs a cache
for each core would lose both copies with one machine.

## Where it ended

Thousands of reads a second with a p99 under 5 ms, round by round. The first round also loaded the data,
and the host took far more time from it than from the others.

| | Tidemark | standby | v0.1.0 |
|---|---|---|---|
| `fernway` | 95, 100, 91 | 16.6, 17.9, 16.6 | 42, 38, 36 |
| `brokerage` | 108, 145, 134 | 49, 53, 49 | 57, 62, 60 |
| `tracker` | 114, 141, 130 | 29, 41, 32 | 50, 70, 37 |

The search now ends with 3.6 to 3.8 cores busy, so the limit is the cost of a read and no longer the tail.
`brokerage` misses four times because its reads are so cheap for PostgreSQL too. Four times would allow
20 µs a read, and the kernel alone takes about 11.

Loose ends:

- In the third round the checker called 31,566 of the standby's `fernway` answers wrong, and 91,075 of
  its `tracker` answers. A standby's answers have no labels, so the checker has to guess their time, and
  that database had been through earlier searches. [The likely cause](bug-benchmark-blamed-right-answers.md) was found later. None of Tidemark's was wrong.
- Following 28,800 writes a second took 37% of a core, where it had taken 12 to 13% before caches had
  disks. We suspect the disk's writes, but did not measure without them.
- Pipelined hits through `bench hits` were 0.56 of Valkey's, against 0.82 in v0.1.0, while those through
  pgbench rose from 0.54 to 0.59. Another run of `bench hits` gave 540,000 a second, so part of this may
  be a short warm-up, but a pipelined hit does more than it did: it is counted, and has a turn's clock.
- A single read over TLS took 50 µs against 17, after only 4 s of warm-up. It was not profiled.
- The run from 1 thread to 16 and the slower pipelined hits were [taken up later](hit-path.md#after-one-process-took-the-whole-machine).
