# A lagging partition

## The problem

With a watermark for each partition, one that lags freezes every result that depends on it. That
looks like one result in 64, but a search reads a secondary index, which depends on all of them, and
a pooled connection's token rises with every read. Within two seconds the freshness floor passes the
frozen watermark, and every search and every look-up by a secondary key goes home.

## Options

The first two were rejected by reasoning, before any code.

1. **Apply partitions independently, and serve a little behind.** It helps only for 2 s, and it makes
   every held page a mixture of 64 different times: pages need version lists, and a bulk statement has
   to be applied to some of a page's rows and not yet to others.
2. **A Bloom filter of what each batch wrote.** It proves that a point was untouched, but not a range,
   unless it also holds prefixes; and a false positive cannot be told from a real write.
3. **Exact summaries.** Every row change has two parts: its keys and changed columns, and its rows.
   A frame always has the first, and may lack the second.

We built the third. The keys were being sent anyway, so the summary costs no bytes. And it made the
cache simpler than it would have been without the requirement: there is one stream in commit order
and one proven timestamp, and nothing is ever applied out of order. A change without its rows closes
the results in its range that use its columns, and leaves a **hole** in a held page: a key with no
row. Only a query that reaches that very key cannot run locally.

## Holes have to be filled

Our first estimate was that holes could be left until the partition came back. The arithmetic said
otherwise. A city has 100 hotels, 1.6 of them in any partition; after a minute at the standard write
rate about half of all searches would cross a hole, which is 5 points of local share against an
allowance of 3. So the owner of a hole fetches that row, and its other holders get it from the owner.
A hole then lasts one round trip. We expected 2 database reads per 1,000 of the site's reads, one for
each write to the partition, and measured 4.8 with the reads that meet a hole and go home.

A fetched row fills its hole only if the recent log shows nothing on that key since the fetch's
snapshot. Rows that arrive late by repair go through the same test, so the two cannot race.

## What it does not do

A query that meets a hole goes home even if it does not use the changed column, and even if its floor
is below the change. Both could be answered locally by keeping the old row beside the hole. The
measured loss of local share, in [the failures of 0.1.0](failures-0.1.0.md#one-of-64-partitions-lags), did not call for it.

At first only an injected fault withheld rows. [Thin links](thin-links.md) tells how a full link came to do so.
