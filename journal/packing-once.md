# Packing a block once

## The problem

Five sites took over a quarter of an hour to warm from one home node of 8 cores, and nobody knew what set
the pace. We made the case small: the standard data in front of PostgreSQL, five sites of one cache at 80 to
250 ms, home on eight cores, and so few reads that they could not matter.

The sites were warm after 24 s. Home's copying threads had used 46 s of CPU, and there were two of them, a
third of the cores. Each site's 13M rows were read from RocksDB, rearranged and compressed for that site alone, at
0.7 µs a row. Ten times the rows and six sites is 550 s on those two threads, before any read competes with them.
The links were never the limit: QUIC used 18 s, spread over several threads.

## Options

| option | |
|---|---|
| More copying threads | Built: half of the cores. It cannot give more than twice, and the work still grows with the sites. |
| Cheaper compression | [Measured before](cold-start.md#3-bytes). Most of the time is RocksDB's, and fewer bytes were worth more. |
| Keep every block packed, and current | Reasoned. It needs a tenth of the data in home's memory, and the standard writes touch each block every few seconds. |
| Sites copy from each other | Reasoned. Sites have no links to each other. |
| **Keep a packed block for 8 s** | Built. |

A kept block needs no invalidation. A cache already brings each slice forward by its own recent log, since a slice
is a round trip old when it comes. It now says how old a slice may be: not from before it joined, nor from before a change
of the schema or a bulk change. If its log fails to reach back all the same, it asks for newer ones from then on.

Sites go round the blocks in the same order. The one in front waits for the store and the others do not, so they
catch up with it and stay together. A site that starts much later shares nothing. We thought of starting it where the
others are, as PostgreSQL does with its scans, and left that out: what empties several sites empties them at once.

A block's owner keeps what it got from home in the same way, and hands the same bytes to its neighbours. Before, it
copied the rows out of memory on the log's thread and packed them again for each.

## What it gave

On a quiet machine of 32 cores:

| | before | after, two runs |
|---|---|---|
| five sites are warm after, s | 24 | 10 and 9 |
| CPU of the copying threads, s | 46 | 18 and 15 |
| CPU of a cache's workers, for a site of three with no reads (on a busy machine), s | 5.4 | 2.2 |

That is with twice the threads as well, and with a window of 3,072 ranges, which [was then taken back](cold-start.md#in-front-of-postgresql).
With 1,024, two more runs took about as long, and 17 and 15 s of CPU.
One copy alone takes about 11 s of CPU, so five now cost about one and a half. It has not been run at full size.
