# The job, and the number to chase

## The problem

One database, five sites 80 to 250 ms away, and one write for every eight reads at each site. Writes
may not wait for a cache, a read with a token may not miss a write, and no read may be more than two
seconds old. Within those rules, what should be as small as possible?

Not the mean, and not the miss rate. A read at a far site takes either a fraction of a millisecond
or a round trip, with nothing between. So the 99th percentile is a switch: under 1% of reads going
home puts it near a millisecond, and anything over 1% puts it at 250 ms. We chase **the p99 of far
reads, always given with the share of reads over 5 ms**, because the share moves smoothly and shows
progress that the percentile hides. After that come reads a second per core, and database reads per
1,000 client reads.

## What was known before any code

A model of one far site at full scale, with unlimited memory and ten minutes to warm:

| design | reads that wait for home |
|---|---|
| results expire after 2 s; no log | 45% |
| results dropped by predicate and refilled from home | 33% |
| the same, with the old result served inside the 2 s while it refills | 24% |
| dropped by predicate, refilled from rows held in the site | first touches only |

In a second model, with 40 million users, first touches were still 7% of reads after 20 minutes.

Two things followed. Perfect invalidation of results cannot get near 1%, however fast it is. And
holding only the rows that have been read cannot either, since most users have not been seen before.
A site has to recompute by itself, and fetch rows before anybody asks for them.

Single-core figures from the same time set the ceiling, in thousands of requests a second with
`pgbench -M prepared` on a noisy machine: PostgreSQL 18 did 39 point reads, 28 ranges or 1.8
searches; Valkey did 66 `GET`s (559 pipelined); a bare Netty server that returned stored bytes did 79
(684). A point read can therefore be at most about twice PostgreSQL's. Any larger factor has to come
from searches and from pipelining.

## The order of work

We built the plain result cache first, although we knew that it would miss the target, and tagged it
`baseline`. It is the design that the promises are easiest to check on, it is what the product falls
back to when memory is short, and it gives later versions something honest to be measured against.
Its figures are in [baseline.md](baseline.md).
