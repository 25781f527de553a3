# Planning by cost, and letting plans race

## The problem

The planner took every table to have a million rows, used one index for each, and took conditions as they were written.
That suited the booking workload. On three million orders, `id = ? OR customer = ?`, an `EXISTS` on a key, a join
filtered on its second table and `max(created) WHERE id > ?` took PostgreSQL 1 to 10 ms and a site about 1,770 ms,
every time: 1.5 s on a worker, and then the same plan again at home.

Two things make this harder than it is for PostgreSQL. A site lifts literals out of a statement, so **one plan serves
all values**. And a result carries the numbers of the scans that read its ranges, which another node checks against its
own plan, so **every node must plan alike**.

## The net

A call carries how long it may be worked on. That is the time that a trip to PostgreSQL has taken for its shape, and at
least 60 ms. A node that has worked longer, over at least 20,000 rows, gives up, and the session passes the query through.

- A timer in the session would have needed no change to the protocol. But it cannot tell a slow plan from a wait for
  the log or for rows, and `why_not_local` would have gone on blaming the wrong one.
- The round trip alone is the wrong limit: a query that takes a site 400 ms may take PostgreSQL two seconds.
- Sending the whole shape away punishes its cheap calls for its dear ones. So a shape that has lost still gets 5 ms.
  The last 32 calls that lost get nothing, since their answers are probably kept and should stay as quick as any hit.
- Running both and taking the first answer is not possible, as passing a statement through changes the session.

So a shape's first slow call costs 60 ms more than passing it through, and one call a minute, on each event loop, up
to twice as much.

## Statistics

| Where they could travel | Why, or why not |
|---|---|
| Beside the log, as hints | Nodes would plan differently for a while, so each result would have to name its plan, and each node keep old ones. |
| Counted by each site from its rows | The same, and a site may hold only some rows. |
| **In the catalog** | Plans stay a function of the catalog. A change drops the plans and results of that one table. |

Home reads them every 15 s on a thread of its own, and replaces a table's only when its rows, or a column's distinct
values, have moved fourfold. A table that grows from 250 rows to 100 million costs ten such changes, and an ordinary
`ANALYZE` none.

Only counts travel. Histograms and common values are of no use to a plan that does not know its values, and without
them there is nothing that a role could learn.

## The race

Counts cannot choose for `WHERE seller = $1 ORDER BY created DESC LIMIT 20`. The index on `seller` reads 60,000 rows
for the largest seller, and the one on `created` 400,000 for a small one. Planning for each call would cost more than
most calls do, and would need the histograms.

So the planner notes the three next best choices, and the rows decide. When the leading plan has read 1,024 rows, and
again each time that has grown fourfold, each rival runs from the start with a quarter of that work. The first to end
gives the result and its ranges, and leads the next call. Rivals are planned only when they are first needed, from the
catalog alone, and their scans have numbers of their own, so any node can check any result.

We first meant to run each plan in turn with a growing budget. That restarts the right plan too, and can waste over ten
times its work. Running the rivals from within the leader wastes at most as much as the leader's own work, and an
eighth of that once it has won three times. A rival that meets rows that the site does not hold just loses.

## What the planner learned

Rows and ranges read on 20,000 orders of 500 customers, as `InformedWorkTest` bounds them. Before, each read the whole table.

| Change | Example | Now at most |
|---|---|---|
| Order of joins by cost | a filter on the second table | 600 |
| A left join whose nulls are discarded is an inner one | the same, with `LEFT JOIN` | 600 |
| Union of ranges | `id = ? OR customer = ?` | 30 |
| `EXISTS` gives the keys to look up | `EXISTS (... c.id = o.customer AND c.id = ?)` | 80 |
| `IN` looks for single values until the whole set would be cheaper | `id = ? AND id IN (SELECT customer FROM orders)` | 10 |
| `min` and `max` through an index | `max(day) WHERE id > ?` | 10 |
| The same, where the guess is wrong: first call, then later ones | `max(day) WHERE id < 7` | 1,400; 20 |
| A bound from an `OR` | `day > ? OR (day = ? AND id > ?)` | 20 |
| An index that gives the start of the order | `ORDER BY day, id DESC LIMIT 1` | 20 |
| Groups in the order of an index | `GROUP BY day ORDER BY day LIMIT 1` | 20 |
| Order, limit and `OR` go into views, and so into tables with policies | `(SELECT ...) o ORDER BY id DESC LIMIT 1` | 10 |
| Filters that a call can leave out | `(? IS NULL OR customer = ?)` | 30 |
| A left join by key that nothing reads is dropped | `count(*)` of a view | the first table only |

A hash table replaces an index only if it saves half the cost and 4,000 rows' worth. It makes the result depend on
rows that it does not use, and needs the whole table on one node.

## Beside PostgreSQL

Rows read here against those that `EXPLAIN ANALYZE` of PostgreSQL 18 counts, on the third call of each query. No answer differed.

| Suite | Queries | Geometric mean | Over three times |
|---|---|---|---|
| Queries as applications write them, by us, on 1.9M skewed rows | 63 | 0.67 | 1: `row_number()` with a bound, which needs a window that stops early |
| TPC-H at scale 0.1 | 22 | 0.94 | query 8, by 5.9; query 20 is not planned |
| The Join Order Benchmark, on 1.5M made-up rows, as its data was not at hand | 113, of which 53 found rows | 1.03 | 6, by up to 11 |

The first run found what the tests had not. A `LATERAL` subquery read 13 million rows, because a hash table that is
kept for all outer rows had been costed as free, and beat an index. And TPC-H 21 ran its `EXISTS` on every row that
went into a hash table, not on the few that came out.

Times are of a site 250 ms away against PostgreSQL 15 without parallel workers, on a quiet machine of 32 cores. Each
call has a new constant, so no result is kept. Each query was called up to seven times or for 1.5 s, and the median of
the last three counts. "Before" is one run, and "after" two.

| | Before | After |
|---|---|---|
| A filter on the joined table, of 1M orders (PostgreSQL: 3 ms) | 1,777 ms | 5 to 6 ms |
| `OR`; `EXISTS`; `max` (1, 0.7 and 0.4 ms) | 109; 1,772; 60 ms | 1; 1; under 0.5 ms |
| The 63 queries: geometric mean of the ratios | 6.9 | 1.05 |
| those over three times and 1 ms; those of them slower than a trip | 29; 10 | 9; 3 |
| TPC-H: geometric mean | 3.7 | 1.5 to 1.6 |
| over three times; slower than a trip; not local | 10; 8; 6 | 6; 4 to 5; 9 to 10 |

**The target, three times PostgreSQL's time or else no slower than a trip, is not met for all.** Five queries take 2 to
8 ms where PostgreSQL takes 0.4 to 2.2. Seven or eight long ones took 410 to 730 ms. They had only three or four
calls, which include the net's tries, and five of them had been quicker before. We suspect that their indexes had not
yet been fetched, since the quicker run came to them sooner, but did not confirm it. Home would then have given up
after 60 ms, at the price of a second trip, so it now waits 300 ms. A third run, with that change, 20 s more to fetch rows and
seven calls each, showed the guess to be wrong: eight queries still took 410 to 460 ms, about a trip plus 60 to 130 ms.
It looks as if their shapes never got a longer try, or a shorter one. The likely cause is that the harness's new
constant makes each call a new statement, as literals stay in the select list of a query that groups, and a statement
found its shape's pace only once it had run out itself. It now looks at its first call, which is not timed.
If so, the times above include planning, and no race's winner was remembered.

## At larger sizes

On a VM of 8 cores, with PostgreSQL 18 and a site 250 ms away that had every table pinned. TPC-H was at scale 0.5 (3M line
items). The Join Order Benchmark had 7M made-up, skewed rows, a tenth of its own size. Sixteen of its queries were left out,
as PostgreSQL took over 6 s on those rows. Each call had a new `LIMIT` around it, so no result was kept. The site's time is the median of
the last three of five or six calls, and PostgreSQL's the better of two. No answer differed. PostgreSQL's own time for one
query varied twofold, by its log, so only large differences mean anything.

| | Geometric mean of the ratios | Over three times | Passed through at the last call |
|---|---|---|---|
| TPC-H, 22 queries: before; after | 0.63; 0.74 | 1; 2 | 4; 4 |
| Join Order Benchmark, 97 queries: before; after | 0.34; 0.20 | 3; 2 | 14; 3 |

Of those now over three times, one takes 97 ms in the site against 18. The other three are passed through, and cost PostgreSQL's time and a
trip. A shape's first call still pays for a try of 60 ms, and its second for one of up to 1.5 s.

| Change | What it gave |
|---|---|
| A whole try that runs out is followed by a rest of 16 times its length | The rest began at 1 s, so a query of seconds was tried at nearly every call. One that takes PostgreSQL 2.6 s took 4.7; with the rest, 1.4 s took 1.2. |
| A join drops rows that repeat another in all that is still to be read, under `DISTINCT`, `min` and `max` (`Thinned`) | Three queries that take PostgreSQL 1.8, 1.2 and 5.2 s had been passed through. They take 134, 93 and 17 ms. |
| Groups are not hashed if the driving index keeps them together | TPC-H 18 no longer outgrows 32 MB: 0.6 to 1.1 s in the site, against a try and a trip. |

Turning such joins into semi-joins would need no memory, but covers only a relation that nothing later reads. `Thinned` also
covers a chain of them, and stops hashing for a while when it finds no repeats. The made-up rows favour it: the same few ids are
popular in every table. The planner's costs do not know of it.

A first run at scale 1 ended with the kernel killing a node, as two caches had pinned everything on one machine. Its figures were not used.

## Not done

Planning itself, and the race's cost to the standard workloads, are not timed. Full-text search is left to PostgreSQL and to kept
answers. So is TPC-H 20, for its `date('1994-01-01')`, and queries 1, 8 and 21 are slower in a site than a trip.
