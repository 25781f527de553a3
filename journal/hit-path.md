# What a hit costs

Unless stated, figures are from one 32-vCPU AMD EPYC virtual machine that other builds and clusters
were using (load 20 to 60), so equal runs differ by 20% or more. The first two sections give CPU time
of the node's event-loop thread for each read:
`pgbench -M prepared`, 32 clients, one of 10,000 rows drawn evenly, no writes, after 20 s
or more of warm-up. "Pipelined" is 16 reads to a `Sync`.

## The first profile

| µs for each read | user | kernel |
|---|---|---|
| Tidemark, single | 5.2 | 14.4-16.0 |
| Valkey `GET`, 64 bytes, single | 2.1 | 14.4 |
| Tidemark, pipelined | 2.5-2.7 | 1.4-1.5 |
| Valkey, pipelined | 0.6 | 0.8 |

A single read is three quarters kernel: one `recv` and one `send`, which Valkey pays too.

We expected parsing, allocation and the look ahead to lead the rest. They did not. `perf` put 40% of
user time in the look-up of the result and the comparison of its key, which do little but follow
pointers: table, node, key, arguments, entry, result, rows, rendering, bytes. We read that as cache
misses; the machine has no hardware counters to confirm it.

## What was changed

| Change | User µs, pipelined |
|---|---|
| Send a remembered rendering without loading the rows; decode the usual `Describe` and `Execute` once (c415f5b) | 2.5-2.7 to 2.2-2.6, within the noise |
| Results directly in open-addressed tables (53d68e8), and prepared statements shared between connections (a87992a); under G1, five alternate runs | median 1.89 (1.70-2.02) to 1.65 (1.47-1.92) |

The table's first eviction rule was wrong. It spared at most 32 results in a row and then took the
next, whatever its turns, so the first eviction from a full store could take a hot result. Its test
caught that. Now the bar rises a turn at a time.

The collector matters as much as either change. Three nodes side by side, two rounds:

| User µs | pipelined | single |
|---|---|---|
| ZGC | 2.2-2.6 | 5.2-6.6 |
| G1 with transparent huge pages | 1.5-2.0 | 3.7-4.0 |
| Generational Shenandoah with huge pages and compact headers | 2.6-2.8 | 5.4-5.6, and 5 more in the kernel |

Nodes stay on ZGC, since the wait of the slowest reads comes before reads per core.

## The straight path

At first no second path was built. The look-up alone cost about as much as Valkey's whole user time,
so even a free protocol layer seemed unable to reach 0.9 of Valkey. That reasoning missed that a path
which sees a whole pipeline at once can also make the look-ups cheaper.

`Shortcut` (4f89c8b) scans the received bytes for groups of `Bind`, `Describe` and `Execute` of
prepared queries that end in `Sync`. Such a group cannot write, so it needs no queue, no look ahead
and no record of its reads. Then it hands each statement to the same `Session.execute` as ever.
Floors, tokens and labels therefore stay written once, and a statement that has to wait is simply
left to the usual loop. `ShortcutTest` sends random conversations both ways and compares the bytes.

Before it runs them, the shortcut announces the reads, and the node takes each link of their chains
in one short loop (5a9db4f). Statement names are shared between connections, since comparing them had
taken 5% of a pipelined hit, all of it waiting for memory.

These figures are from `bench hits`: 64 clients, 20,000 keys drawn evenly, no writes, ZGC. They are
the medians of nine alternate runs, whose ranges were about 30% each way.

| thousands a second (user + kernel µs) | single | pipelined |
|---|---|---|
| before | 65 (5.2 + 10.4) | 320 (2.2 + 1.1) |
| **shortcut and overlapped look-ups** | 71 (4.1 + 10.0) | 617 (0.9 + 0.7) |
| the same, sending after all of a turn's reads (7dff560) | 63 (4.7 + 11.2) | 577 (1.0 + 0.8) |
| the same on Netty's io_uring, with a buffer ring (7dff560) | 71 (3.4 + 10.2) | 530 (1.1 + 0.8) |
| Valkey | 82 (2.0 + 10.2) | 706 (0.7 + 0.8) |

io_uring did not pay. Over half of a single hit is inside `send`, where the loopback delivers the
packet and wakes the client; batching the calls saves only their entry. A profile shows one `recv`
and one `send` for a hit, and 2% in `epoll_wait`, so there was no spare call to remove.

There was one under Fernway. A fifth of its recomputes still came the usual way, because Netty
shrinks a connection's receive buffer to fit its last requests and so cut each longer one in two.
With a least size of 2 KiB the usual way vanished from the profile (5f5927f).

| Smaller steps | Result |
|---|---|
| Fetch the first rows of a pipeline's misses together (ccd49f1). Three ranges in four are recomputes. | 6.5 against 7.3 µs a range, as means of four runs side by side on one CPU. Kept. |
| Render rows without decoding them (ccd49f1). Large results were the way in with most to gain. | 0.26 to 0.10 µs a row, and 0.53 to 0.28 for `COPY TO`; one run each |
| Remember the commands of recent texts (ccd49f1) | Kept; not measured apart |
| Announce a lone read too | 13-15% of the profile either way. Dropped, and not committed. |

**Not built:** a hit that allocates nothing, with key, proof and bytes in one array. A hit still
allocates about 1 KB, and follows five pointers. Removing those needs a second copy of the floor and
label rules, and a store that knows the wire format. From the profile we would expect about a tenth
more hits, pipelined or not; that is reasoned, not measured.

## The collector again

The hope was that G1 with a small young generation would pause for under a millisecond and keep new
objects in the processor's cache. With 16 MB it paused for 4 to 9 ms while the node was filling, and
with a goal of 2 ms for 2 ms about thirty times a second. Serial and Parallel were not tried, since
they stop for the whole of a full collection.

The standard run with one far site and 1 GiB nodes, on a quiet machine, median and range of three:

| | p99, ms | reads over 5 ms, % | reads per CPU second |
|---|---|---|---|
| ZGC | 2.05 (2.02-2.32) | 0.13 (0.12-0.21) | 10,970 |
| ZGC, compact headers, less inlining, huge pages for code | 1.94 (1.85-2.82) | 0.12 (0.09-0.36) | 11,000 |
| G1, the same, huge pages | 2.74 (2.72-3.36) | 0.51 (0.51-0.62) | 11,870 |
| Generational Shenandoah, the same, huge pages | 1.79 (1.75-2.53) | 0.11 (0.06-0.33) | 10,450 |

G1 is 8% cheaper here and about 20% flat out, but it paused for 20 to 60 ms every 12 s or so, and a
replica once paused for 2 s while its untouched heap grew. Nodes stay on ZGC. Its heap is shared
memory, which gets huge pages only where the operator has allowed that, and this machine's had not.
The heap could ask for them by `MADV_COLLAPSE` regardless. We did not try: a program should not
overrule that setting.

Less inlining cut the optimising compiler's time from 13 to 8 CPU seconds a node, with reads as quick.
Turning off uncommon traps, to prevent recompilation, saved nothing.

Small caches used to start with 64 MB of heap. With 50 MB budgets the p99 inside a site was 16 to
19 ms, and 6.6 ms with a large heap touched ahead, so they now claim most of theirs too (e136775).

## The comparison was unfair both ways

- pgbench spends about 12 µs on a pipelined statement, so four cores of it could not keep one node
  busy, and the eight that it had were near their limit. It now gets sixteen.
- It also has each row described, which more than doubles the reply, while `valkey-benchmark` is a far
  lighter client. `bench hits` speaks both protocols, and both figures are reported.
- Valkey's keys were drawn evenly and ours by Zipf, which favoured us. `bench hits` draws evenly.
- Valkey took no writes, which favoured it. An idle node shared the peers' core, which favoured us.
- Nodes warmed up on the one core that they shared with their compiler.

So the ratios to Valkey through one client, 0.87 and 0.82, are not to be set against the earlier 0.67
and 0.53. Through each one's own client they are now 0.62 and 0.54. A pipelined pgbench doubled on our
side, from 189,000 to 404,000, but Valkey's figure doubled too on the quieter machine, as did
PostgreSQL's. That pair of runs thus shows no gain; only the alternate runs above do. We have not
found why pgbench gains so much less than the light client, beyond its longer replies.

Pipelined ranges stayed at about four times PostgreSQL. Ten times would leave 2.5 µs for each, of
which the kernel takes 1; a recompute alone takes about 2.5, a third of it finding the page.

## A misleading first run

The first timings pinned the whole JVM to one CPU and warmed it for 5 s. They gave 118 µs for a
prepared read, 31 for an unnamed one and 22 for a simple query, in the order in which they ran: the
JIT compiler was sharing the CPU. `bench/scripts/ways-in` now warms up unpinned.

## Fairness

Memory was bounded from the start, but time was not. With 300 clients sending queries for 10,000
rows and never reading, a well-behaved client waited 0.5 to 5.6 s for a hit (at a fixed rate, so
counting its backlog); with 300 sending 15 MiB of an unfinished message it got nothing in 8 s. Each
greedy connection was read up to 1 MiB and sent 256 KiB in its turn. With turns of 128 KiB and
64 KiB, and no reading from a client that does not read (4f864ec), two closed-loop clients waited 3
to 58 ms and 0.1 to 21 ms, as means over 2 s. In both cases the connections' memory stayed at its
bound of 512 MiB, by closing those that held most.

## After one process took the whole machine

A run of `compare hits` put pipelined hits at 0.56 of Valkey's, where v0.1.0 had 0.82. We suspected
the statement statistics, the memory budgets, the schema signatures and the hand-over between loops.
On a machine with a load of over 100, with the two releases side by side, a hit took 1.06 to 1.42 µs of user
time against 0.87 to 0.89. Profiles cleared most of the suspects: statistics take about 1%, since
they time one hit in 32, and budgets and signatures did not show. Three other things did.

- **Three readings of the clocks for each read,** where v0.1.0 took one. To notice a paused virtual
  machine, a read compares the wall clock with elapsed time. That was 7% of the loop's time.
- **The node's other threads,** which in this comparison share the one core. With 3,000 writes a second
  QUIC took 5 to 7% of it, the log's loop 4 to 5% and the disk's writer 3%. We did not take the same
  figures from v0.1.0, which had no disk and followed the log on its one loop.
- **The compiler,** which took another 4 to 7% of that core in the first timed run. In its first
  ten seconds of pipelined hits, a new node served 133,000 a second and v0.1.0 504,000 (one run,
  not explained; the next gave 349,000 and 378,000).

The reads of a pipeline arrive together, so one freshness floor is right for them all, and they now
share it ("Work out a pipeline's freshness once, not for each of its reads"). The danger is a later read
that inherits the floor of a pipeline which stopped halfway. A read therefore shares only if its
arguments are the very array that was announced, and only once. Reading the clocks fell from 4.4% of
the process to 0.8%.

Two cheaper-looking ways were not built. Keeping a floor for some microseconds trusts elapsed time,
which is just what a pause stops. Reusing the arrival time in the comparison of the clocks saves only one
reading, and takes a read's wait for a jump. A single read still takes all three.

We then ran `compare hits` for both releases at once, on the two halves of a quiet machine, each
alternating with a Valkey of its own. Thousands a second, run by run, and the medians' ratio to Valkey's:

| | this release | v0.1.0 |
|---|---|---|
| `bench hits`, pipelined | 393, 467, 465: 0.61 | 366, 511, 495: 0.65 |
| `bench hits`, single | 55, 69, 55: 0.71 | 63, 54, 57: 0.80 |
| pgbench, pipelined | 453, 442, 342: 0.61 | 392, 464, 483: 0.65 |
| pgbench, single | 42, 53, 49: 0.66 | 49, 56, 47: 0.66 |

So **v0.1.0's own 0.82 did not come back**, and most of the fall that we set out to explain lay between two
measurements, not two releases. We should have run the old release again before suspecting any code.
The medians are still 1 to 6% below v0.1.0's, with ranges that overlap. The shared floor was not timed
by itself on the quiet machine; its gain rests on the profile.

## From 1 thread to 16

[The figures](figures-0f23840.md#from-1-thread-to-16) are 0.76 of linear for single hits and 0.71
for pipelined ones. A time limit cut off the third run of 16 threads. The script had been undoing the
node's own pinning of its loops, which we mended first.

The loss comes between 2 threads and 8, and from 8 to 16 the rate about doubles. A lock or a shared
counter should hurt more with every thread, and most on one hot row, yet that row was no slower than
10,000. We therefore suspect hardware threads that share a core, and the host, for which the virtual
cores waited 52 s in the run's 227. We took no profile, and ran no other server as a control.
