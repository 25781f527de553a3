# One executor, for the database and for the caches

## Problem

A cache re-runs queries over held rows on its only thread, and a result's ranges must mean the same
on whichever node checks them. So the executor has to be quick on small reads, plan alike
everywhere, and say exactly what it read. The aims were under 1 µs for a point read and about 30 µs
for a city search (100 hotels, 4 nights each, the cheapest 20).

## Decisions

These were reasoned, not measured against their alternatives.

- **No statistics.** Scans are numbered by the plan, and those numbers travel with a result. A plan
  that depended on table sizes would have to travel too. The planner uses fixed guesses, and pays
  for it when a small table should drive a join with a large one.
- **Rows are pushed through slots.** Each column has a place in one array for the whole statement.
  Operators call a sink and copy nothing, a correlated subquery just reads the outer slots, and a
  group restores its first row, so nothing after `GROUP BY` is rewritten. Generated code would cost
  milliseconds a shape, for queries that mostly touch a few rows.
- **Ranges settle conditions.** A condition that a range expresses exactly is dropped, so a search
  never decodes a night's hotel or date. Other columns are decoded in two steps: those that the
  conditions need, then the rest for rows that pass.
- **A group for each driving row.** When `GROUP BY` has the primary key of the table that drives the
  join, there is no hash table.
- **A wider comparison gives a wider range.** For `id > 3.5`, or a date against a `timestamptz`, the
  bound is rounded outward into the column's type, and the comparison is still tested.

## What a result depends on

A scan's filter uses only conditions on its own row and the arguments. For the right side of a left
join that means `ON` and never `WHERE`, since a row that `WHERE` discards has still displaced a row
of nulls. The columns of the index key count as used even if nothing reads them, because they decide
which rows a `LIMIT` takes. After 10,000 ranges a scan records one range that covers the rest.

`PropertiesTest` checks that a write which changes a result always matches what the query recorded,
that indexes change no result, and that a bulk write's rewrite equals its execution. It passed with
500 seeds (750,000 writes against 50,000 queries). Planted bugs, with the 90 cases of a normal run:

| bug | cases that failed |
|---|---|
| key columns not counted as used | 7 |
| a range cut by `LIMIT` leaves out its last row | 22 |
| no margin for the time zone in a date's bound | 11 |

## Speed

`Timings` in the module's tests, one thread, ZGC, on a shared AMD EPYC at a load of 18 to 45 on 32
cores. The figures are the best round's thread CPU time; medians were up to twice as high. They
include finding the rows in a hash map, which is 7 µs of a search.

| | time | allocated |
|---|---|---|
| point read | 0.25 µs | 1.4 KB |
| 4 nights of a hotel | 0.6 µs | 1.8 KB |
| city search, first version (2ccaa74) | 50 and 53 µs | 77 KB |
| city search, summing from stored rows (aebb30c) | 45 and 45 µs | 49 KB |

The two searches ran side by side, twice. `BigDecimal` was 38% of the first version's allocation, so
a sum now adds a stored numeric's digits in a `long`. I expected a quarter of the time back and got
about an eighth. The search misses its aim of 30 µs. Its profile is now flat: about 0.4 µs a hotel,
spread over building and recording a range, decoding and the heap. Not tried: decoding a hotel's
name only if it enters the top 20.
