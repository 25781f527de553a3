# Widening the executor for applications written for PostgreSQL

## Problem

A query that a site cannot run costs a round trip to PostgreSQL. Portable applications were nearly
served by the first subset. Those written for PostgreSQL use `WITH`, set operations, windows, arrays,
JSON and date functions, and some tools put them in every query: Prisma, Drizzle, PostgREST and Hasura
build nested results with `LATERAL` and `json_agg`. A wrong answer is worse than a slow one, so each
construct had to give PostgreSQL's bytes or `0A000`. Except where a figure is given, the choices here
were reasoned.

## Subqueries keep their ranges

A cached result depends on the ranges that it read. Computing a `WITH` query once, whole, would make
it depend on whole tables. So each use is planned as a subquery of its own, and the conditions around it
are pushed in wherever that leaves the same rows. A volatile query that is used twice is unsupported.
`PropertiesTest` checks for these constructs too that a write which changes a result always meets its
ranges.

## Functions

They stand in one table of signatures, with PostgreSQL's rules for choosing among them. PostgreSQL has
overloads that we lack, so a call is unsupported wherever the choice is not plain, and a few signatures
are listed only so that no other is taken for them. Where the result is up to a C library, we compute
only the cases that cannot differ: `power` when it is exact, and no `ln` or `exp`.

`jsonb` is held as the text that PostgreSQL prints. Most values are only passed on or joined into a
larger one, and a tree would be built and printed for nothing. The price is a scan of the text for each
`->`.

A whole row is a value only as JSON, since that is all that those tools do with it. Hasura's
`row_to_json((SELECT e FROM (...) e))` is rewritten to call the function inside the subquery.

## Regular expressions

| option | verdict |
|---|---|
| `java.util.regex` | Backtracks, so one pattern can hold a thread for hours |
| Write PostgreSQL's engine again | Thousands of lines, and its classes depend on the locale anyway |
| RE2/J, on a listed set of forms | Chosen. Time is the text's length times the pattern's size, which is bounded |

The list allows, and does not forbid, so a form that nobody thought of is `0A000`. The two engines
agree on the longest match but not on what groups hold, so `regexp_replace` takes no back reference.

## A function that gives rows, in a select list

The first version rewrote `SELECT unnest(a)` to `SELECT * FROM unnest(a)`, and knew no other form.
Making every such call a lateral join would be wrong beside aggregates and windows, which PostgreSQL
computes first. It is now a step of its own after them, or before the grouping if its value is grouped by.

## Array columns

The mirror carries an array in PostgreSQL's binary form, since any value of an `int[]` column may have
several dimensions or start at 0. That kept `tags @> $1`, and the JSON of any row with such a column,
from being served. Giving our arrays dimensions and bounds would have touched every function on them,
for values that applications almost never store. Instead a column is opened where a query computes on
it, and a value that does not fit sends that one execution to PostgreSQL.

Testing this on PostgreSQL 18 showed that no whole row could be made JSON there. The executor needs a
column that is never null, to tell an outer join's missing row from one of nulls, and the mirror
trusted no `NOT NULL` from that version on, because one may be unvalidated. It now reads which are.
That also stops it from taking a unique column that still has nulls for a key.

## Correlated subqueries

Release 0.1.0 took 60 s over an `EXISTS` that was written before a cheap condition, and 7 s over two
long `IN` lists on a composite key. The first mends were to test subqueries last, to hash a subquery's
first table after four scans, and to read a second list as one span that skips ahead.

Turning `EXISTS` into a join was the other way. With no statistics it would hash a whole table for an
outer query of one row, and make the result depend on all of it. Waiting for four scans costs little and
keeps small queries small.

Variants of the two cases then showed that the kind was not yet mended. An `EXISTS` over a join still
ran into a 60 s timeout where PostgreSQL took 6 ms, because the planner did not know that a correlated
table is cheap to start from, and built the other's hash table again for each row. Now every table of a
correlated subquery that no index serves is hashed once, and the planner's guess says so. That query
takes 18 ms at a cache. A subquery that must scan for each row also waits until all tables are joined
and filtered. One that an index serves does not wait, since it may be what discards most rows.

At a cache, the nine variants ran in 0.6 to 2.2 times PostgreSQL's time. At a replica the seven with a
scan took 5.6 to 9 times as long as PostgreSQL, with the same plans, so the cost there is in reading
rows from the store. That misses the aim of three times, and was not worked on.
