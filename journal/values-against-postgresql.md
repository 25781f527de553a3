# Values against PostgreSQL's regression SQL

Our random tests write values only as we would write them. To find what they miss, we ran the SQL of
PostgreSQL 18.6's own regression suite (`src/test/regress/sql`), once, against a Tidemark replica and
against PostgreSQL 18.6. The suite stays outside this repository; each kind of fault that it showed
has a test of our own.

## Method

Each statement went to Tidemark first. If that gave `0A000`, PostgreSQL never saw it, and if it gave
another error, PostgreSQL ran it and rolled back, so both kept the same tables. Tables without a
primary key got a serial one, column types that we lack became text, and `pg_input_is_valid(x, t)`
became a cast. Transaction control, most `SET`s and statements with psql variables were skipped.
Rows, command tags, column names, types, modifiers and SQLSTATEs were compared.

| of 48,478 statements | 0.1.0 | after |
|---|---|---|
| Skipped | 6,290 | 6,290 |
| `0A000` | 25,491 | 27,438 |
| The same answer | 10,259 | 10,568 |
| The same error (two thirds: a table that was never made) | 4,057 | 3,974 |
| Refused, though valid, with another code than `0A000` | 1,012 | 12 |
| Another error code | 728 | 8 |
| Accepted, though invalid | 9 | 6 |
| Other rows | 9 | 6 |
| Other column types or modifiers | 116 | 0 |
| Any difference in a query of the system catalogs | 507 | 176 |

"After" includes the work on the grammar, which accounts for most of the codes. What is left:

- Eight `UPDATE t SET id = id + 1` fail with `23505` here and pass there. Both check row by row, and
  they meet the rows in different orders.
- Seven come from names of `NOT NULL` constraints, which PostgreSQL 18 keeps and we drop.
- Eight statements are wrong in two ways, or wrong in a way that we class otherwise.
- Two fail in PostgreSQL while it folds constants, with no row to evaluate them on.
- One has other gaps in a serial column after failed inserts, and five show the user's name, which
  differed between the two servers.
- One nested `EXISTS` over 10,000 rows took over 15 seconds, since we do not turn it into a join.
- The catalogs give `name` and `oid` columns other types, and list no sequences, TOAST tables or
  `NOT NULL` constraints.

## Dates

The old reader knew a list of layouts and called everything else invalid. It also read
`January 8, 99 BC` as 1999 BC. We could have kept it and answered `0A000` to whatever it did not
know, but then a plain mistake in a date would no longer be `22007`, which applications catch. So
the reader now follows PostgreSQL's documented procedure: split the text into fields, and give each
a meaning by what came before.

We then cast every string of the suite's date and number files to each type, and 25,000 mutated or
shuffled dates and 12,500 mutated numbers. No value differed, and no valid text was called invalid.
68 invalid texts had two faults, and each side named another.

Abbreviations such as `PST` give `0A000`. A table of them would be wrong: PostgreSQL 18 looks in the
session's own zone first, so `PST` is +08 in Manila, while earlier versions do not.

## Time zones

The JDK here had the rules of 2026a, so Vancouver, Edmonton and Casablanca were an hour off in
January 2027, and two nodes on different JDKs could disagree about one cached result.

| option | |
|---|---|
| Read the system's zone files | Nodes differ again, and this system's were older still (2025b) |
| Send the rules from home | Right, but a protocol of its own for what changes a few times a year |
| ThreeTen's data (commit 4c38023) | Converts exactly to `java.time`. But it had 2026e, and gave Gaza and Hebron wrong offsets from 2074 on |
| Joda-Time's data | Chosen: 2026f, and no such fault |

We compared every change of offset, and every fifth day up to 2204, with the compiled files of 2025b
and 2026d. From 1970 on, only Winnipeg and Havana differ, both from November 2026, which we take for
the later editions. Before 1970 Joda-Time has the longer histories that Debian has too, so about 120
zones differ from a PostgreSQL that is built without them. Joda-Time puts four changes a millisecond
early, which we round.

Joda-Time does not give out its yearly rules. Listing every change for one 400-year cycle would take
an estimated 20 MB if a client used all zones, so the list ends with 2128, and a later year is looked
up in one with the same calendar.

Nodes exchange the edition when they connect and refuse another. Putting it in each cache key would
let editions run side by side, but a write's literals are read on one node and its rows on another.

## Parameters of type `bpchar` and `name`

Both were treated as text. Trimming a `bpchar` on arrival looked enough, and is not: beside a
`varchar` PostgreSQL ignores the blanks of both sides, and `SELECT $1` keeps them. So they are types
of their own, which no column can have. Where a `bpchar` would have to be sorted, grouped or chosen
among others, the answer is `0A000`.

A binary array's lower bound was dropped, so the array came back with other subscripts. It is now
refused unless it is 1, as it already was in text.

## Result columns

A modifier is stored with a write's outcome under the high bit of the type's byte, which 0.1.0 never
set. Table and column numbers stay 0, which the protocol allows. Given them, pgjdbc queries the
catalogs behind `getColumnTypeName`, and a table that is dropped and made again would need its
prepared statements' descriptions renewed.

## Again, with the wider executor

Windows, set operations, JSON and the library of functions called for a second run, with a new harness.
It hid the added key from `*`, gave tables real `json`, `interval` and array columns, and copied in from
PostgreSQL the rows of any insert that we lack, so that more queries met real data. It left out the
system catalogs and `ADD PRIMARY KEY`, so its counts do not continue the table above.

| of 49,550 statements | |
|---|---|
| Skipped | 11,546 |
| `0A000` | 23,547 |
| The same answer | 9,429 |
| The same error, mostly for a table that was never made | 4,993 |
| Other rows, or another order, where a tie or a window with no order leaves that open | 16 |
| Refused, though valid | 8 |
| Another error code, for a statement that both refuse | 10 |
| Accepted, though invalid | 1 |

Before those counts, it found four faults. `row_to_json` of a table took its columns' aliases, which
PostgreSQL ignores there. A subscript on a subquery broke the naming of its column. Subtracting
intervals negated one first, and overflowed. A series of timestamps was made whole before a `LIMIT`
could stop it.

Of the eight refusals, five are `SET f1 = f1 + 1` on a key, as before. Two are index keys of over 2,700
bytes that PostgreSQL compresses to fit. The last was `normalize(b, nfd)`, whose keyword we took for a
column; it is now `0A000`. The invalid statement is `CASE WHEN i > 100 THEN 1/0 END`,
where PostgreSQL divides while it plans. In front of PostgreSQL, a site now computes every constant
first and passes the query on if one fails. The built-in store has nobody to ask, and cannot tell which
of them PostgreSQL would have folded away, so it still waits for a row.

The suite turned out to be a weak test of functions, since it calls each with the few values and types
that its authors chose. `LibraryTest` calls every signature with awkward values, some untyped or of a
narrower type. It found six more faults at once: the name of a subscripted cast, the type of `varchar ||
text[]`, `'{}' - text`, operators with no type on either side, `right` of the most negative integer,
and an empty path into JSON with space around it. After those, 25 seeds on each of PostgreSQL 15 and 18
found none. The spelling generator ran 400,000 more statements, on 15, with no different answer.
