# The baseline

The tag `baseline` is commit `ae01d80`: the whole system with a cache of results only, dropped by
predicate and refilled from home. Later versions are measured against it with
`SERVERS=../baseline bench/scripts/standard`, so that both get the same load generator.

## Its figures

The one-machine standard on a 32-core AMD EPYC virtual machine, seed 11, 60 s timed after 60 s:

| | site at 80 ms | site at 250 ms |
|---|---|---|
| reads that waited for home | 35.0% | 35.6% |
| reads over 5 ms | 35.2% | 35.8% |
| p50 / p99 / p99.9 of reads, ms | 0.76 / 87.6 / 92.2 | 0.79 / 258 / 262 |
| p99 of reads answered in the site, ms | 3.4 | 3.4 |
| p99 of a read after its own write, ms | 90 | 260 |
| p50 of a write from the site, ms | 84 | 254 |

The database ran 361 reads per 1,000, on 10.9 cores. Writes at home took 2.1 ms (p99 10). All 5.8M
answers were right and none was refused. A simulation made before any code had said 33% would wait
for home. In an earlier run, four fifths of the availability reads did, and seven tenths of the
searches.

Its one run with a far site cut off fell in a spell when the host was starving the machine (267 s of
waiting for a CPU in 91 s). No write at home failed, but its latencies say nothing. The figure in
[the failures of 0.1.0](failures-0.1.0.md#a-site-cut-off) is from a later version.

## What stood in the way

**The database.** The first runs at this size never caught up: 14,000 forwarded reads a second took
15 cores. A search opened a new RocksDB iterator for each of its 100 hotels. With one iterator for a
read, among other changes, it served 18,000 a second on 7 to 11 cores.

**The heap.** The same code under three JVM settings, one run each, 10 s timed:

| setting | results only: p99 of local reads, ms | held rows: seconds to warm | held rows: p99, ms |
|---|---|---|---|
| ZGC, heap growing from 64 MB | over 2,000 (the host was also starved) | 49-51, with 54,000 errors | 1.8-2.0 |
| ZGC, 3 GB touched at the start | 2.9-4.2 | 16-20 | 2.6 at one site, 235 at the other |
| G1 with huge pages, 3 GB touched, 3 ms pause goal | 8.1-9.6 | 16-19 | 2.9 |

A growing heap takes a page fault for every 4 KB on the event loop, and on a virtual machine those
are dear. The 235 ms came in a run whose heaps had outgrown the 3 GB, which is the likely cause, so a
cache now claims its whole heap at the start. G1 spends less CPU on a read and was resident in half
the memory, but its pauses put local reads over 5 ms when results churn, and the p99 matters most
here. ZGC stays the default.

Tried again on the finished cache (`bbe5c39`, seed 21, a 5 ms pause goal, one run of 40 s), G1 gave a
p99 of 2.1-2.2 ms with 0.22-0.26% of reads over 5 ms, on 1.86 cores a site. ZGC gave 1.7-1.8 ms and
0.10-0.12%, on 1.96. So G1 saves 5% of the CPU at this load and doubles the slow reads. The two were
not compared flat out.

## A wrong turn in measuring

To save time, scenarios were run two clusters at once on one machine. All four such runs were void:
short of CPU, a cold site spent all its time on a 5 s backlog of reads, and 7 to 11% of them still
went home after two minutes. That was a real fault too, and fetching ahead now gets a share of an
overloaded thread.
