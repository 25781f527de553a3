# Queries that PostgreSQL answers at once, and a site did not

Some queries that take PostgreSQL 2 ms were reported to take 350 to 600 ms at a site 150 ms away. There were two causes.

## Plans that read whole tables

`(a, b) IN (SELECT ...)` gathered all of the subquery, and tested every outer row. It now has both of the other forms that a
single column has. Each column's values may bound an index, and a few outer rows may probe the subquery instead.

A `UNION` asked its branches for all their rows, whatever the limit.

| Option | Outcome |
|---|---|
| Copy `ORDER BY` and `LIMIT` into each branch | Not built. It is wrong under a filter or a join, and for a `UNION` whose branch repeats a row. |
| Merge the branches through cursors | The executor pushes rows, so it would take a thread for each branch. |
| Merge, reading a branch again for each portion | Chosen. Portions grow fourfold from 32 rows, so reading again adds a third at most. |

On 600,000 rows, with new values in each call and on a busy machine, such queries take 1 to 9 ms once the site holds their rows.

## A rest that was counted only in time

A shape that runs out of its patience gets only brief tries, for a rest of 1 to 60 s. So one that was called less often than
that had a whole try, as long as a trip, before each of its trips. In a model of one call in five minutes, 100 calls of 100 were
tried in full. From its second failure in a row, a shape now also rests for 16 to 64 trips, which leaves 4 of 100.

## What is left

A window function under a limit still reads all of its rows, and `ORDER BY` text in a real collation has no index. Both cost
one trip, of 165 to 205 ms in the same run.
