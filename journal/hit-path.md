# What a hit costs

All figures are from one 32-vCPU AMD EPYC virtual machine that other builds and clusters were using
(load 20 to 60), so equal runs differ by 20%. They are CPU time of the node's event-loop thread for
each read: `pgbench -M prepared`, 32 clients, one of 10,000 rows drawn evenly, no writes, after 20 s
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

## What was not built

- **A second, straight-line path** from the buffer to the reply for `Bind` and `Execute` of a named
  read. The look-up alone costs about as much as Valkey's whole user time, so even a free protocol
  layer would not reach 0.9 of Valkey pipelined. Reasoned from the profile, not measured.
- **A cache of statements by their exact text.** Scanning an unnamed statement was a tenth of its
  pipelined cost, and a simple query with a literal cost no more than a prepared one, within the
  noise (4.8 against 3.7-4.0 µs of user time, beside 15 in the kernel).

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
