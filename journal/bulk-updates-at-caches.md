# Bulk updates at the caches

## The problem

One `UPDATE` changes 300,000 rows, every ten seconds. As row changes that is about 15 MB in a stream
that normally carries 1 MB a second, with every later commit queued behind it, and each node would
then spend a third of a second applying it. The watermark may fall 250 ms further behind at most.

## Options

Compared by reasoning; the third is built, and falls back to the second.

| option | bytes to a site | work on arrival | local again after |
|---|---|---|---|
| Send a marker, then the rows on a slower lane | all the rows | none | the rows have crossed; meanwhile later small writes to those pages must queue behind them |
| Send a marker with key ranges; drop the pages and fetch them again | every page that holds a changed row, which for "the next two weeks of every hotel" is a fifth of the table | none | the refetch, with database reads |
| **Send the statement; each page repeats it on its own rows when next used** | about 200 bytes, and the ranges | none | at once |

A single-table `UPDATE` or `DELETE` with no subquery and no chance in it is a function of each row
alone, so it can be run on any copy of a row, anywhere, at any later time. The caches already have the
database's executor and the same catalog. A page notes the last bulk change that it has seen. Before
it is read, copied, or given a later row change, it repeats the ones that it has missed, in order. A
slow background round does the same for pages that nobody touches, since only the last 128 markers of
an index are kept. A short scan usually [repeats them on its own rows only](cache-cpu.md#reading-pages-that-a-bulk-update-has-left-stale).

Results need nothing more than they had. They meet the marker at their next hit, by range, by changed
columns, and by asking the statement whether its `WHERE` can select anything in that range. The
assigned columns are never used to rule a match out: `SET price = price / 2 WHERE price > 200` does
affect a result for `price < 150`.

## Where it falls back

`COPY`, large inserts, updates of key or indexed columns (for the index that they reorder), and
transactions with other writes to the same table have no such function. Their marker has only ranges,
and the pages under them are dropped and fetched again.

## What it costs

Home no longer ships the old rows of a bulk change, so a snapshot from before it cannot be read over
the ranges that it touched: a `REPEATABLE READ` transaction that spans one goes home, and may get
`40001`. And determinism of the executor is now a matter of correctness, not only of tidiness: all
nodes must run the same version of it.

## The first update

A node's first update put the site's p99 at 20 to 100 ms for a second or two. Stack samples of the
stalls showed code that had never run: binding the statement, and repeating it on pages. The background
round made it worse, since it took larger steps for being late, which is meant for a cold site that needs rows.
It now does so only while rows are missing, and otherwise stops after 250 µs (`0a12278`). A short
scan also repeats the statement only on its own rows now. With both, the worst second was 26 to 39 ms.

Forbidding the compiler to drop untaken branches (`-XX:PerMethodTrapLimit=0`) gave a first spike of 39 ms
against 70, in one run each on a starved host. That did not justify slower code everywhere. Rehearsing
an update at start-up would cost every start CPU to spare one second of a node's life, and was not built.

## A miss that was the comparison

With a quarter of the memory we reported that the local share was not back within 5 s. It had been
compared with the scenario's first 15 s, which lack the reads of the 300,000 results. The same traffic
with no update at all (`bulk-reads`) "misses" in the same way. From 5 s into each round the local share was 79.08%
without updates and 79.05% with them.
