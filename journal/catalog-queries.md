# Answering catalog queries

## The problem

psql, pgjdbc, Hibernate and postgres.js 3 read `pg_catalog`, some before they will run anything else.
The answers must come from the node, and a query that is not understood must be refused, never
answered wrongly. A statement log from PostgreSQL 15 showed what they send: nine queries for one
`\d`, and in pgjdbc's metadata calls `UNION ALL`, correlated subqueries, `row_number() OVER`,
`_pg_expandarray` in a select list, `OPERATOR(pg_catalog.~)`, array subscripts and `::regclass`.

## The first design: an interpreter of their own

Only the third was built; the other two were rejected by reasoning, not measured.

1. **Recognise known texts.** Small and certain. But psql picks its text by its own version and by
   each flag, and pgjdbc appends conditions by argument. Users' clients are not our test's, so `\d`
   would be refused for many of them.
2. **Virtual tables under the real planner.** One SQL engine. But the engine that every cache runs
   would gain oids, `regclass`, array columns, set-returning and window functions and regular
   expressions, all of which the subset otherwise refuses.
3. **A separate small interpreter,** sharing the lexer and the value layer. It duplicates the idea
   of a join and an expression, and nothing on the read path depends on it.

Two things keep it small. Values are typed at run time, so `c.oid = '16387'` needs no resolution
rules. And an unknown function fails only when evaluated: most of what `\d` calls is applied to
policies, publications and statistics objects, whose tables are empty here.

The test is differential: psql's output and JDBC's metadata for one schema must equal PostgreSQL's,
character for character, apart from the database's name and size estimates.

### Its bounds

It runs on the node's only thread, so every row visit and evaluation is charged to a budget.

A wrong guess: that `java.util.regex` could be bounded by charging each character that it reads. At
the end of the input it backtracks without reading, so `(a?|b?)` repeated 36 times would escape the
budget (reasoned, not run). It now uses RE2/J.

With 307 tables and 6,031 columns, medians of 11 calls through pgjdbc on a busy 32-core machine:

| call | ms |
|---|---|
| `getTables` | 24 |
| `getColumns`, one table | 27 |
| `getColumns`, all | 110 |
| `getPrimaryKeys`, `getIndexInfo`, `getImportedKeys`, one table | 8 to 11 |

The node's share of that time delays its other clients. That is tolerable when an application boots,
and would not be if a tool polled. The tables are rebuilt for each statement; keeping them for each
catalog version is the first thing to try.

## The second design: the one executor

The interpreter was rejected above for what the real engine would have to gain. Serving applications
in front of PostgreSQL then gave the engine most of that anyway: arrays, set operations, windows and
functions that give rows. What remained was a second parser, join, grouping and set of operators,
with faults of its own. One was pinned by its test: it numbered the rows of a window after
`_pg_expandarray` had multiplied them, where PostgreSQL numbers them before.

Now each system table is a function of the catalog that gives rows, and the planner hashes it like any
other. The engine gained three things that users' queries have too (regular expressions, a function
that gives rows in a select list, `OPERATOR()`), and `SystemBinder` holds the rest.

| how to show a `regclass` | verdict |
|---|---|
| An integer, with the name added where the cast is written | Loses the name in a subquery or a `UNION`, and then shows a number. A wrong answer |
| Text | Sorts and compares by name, where PostgreSQL goes by oid |
| A type of its own, held as the oid | Chosen. It becomes text in a cast and in the result. Any other attempt to format it is `0A000` |

The real binder checks types, and our tables give `oid` and `name` columns plainer ones than
PostgreSQL's. So an error about a column or a type is reported as `0A000`, as it may be our fault. An
unknown function still fails only when evaluated, but now only if its name starts with `pg_get_` or
`pg_tablespace_`. Before, an unknown aggregate over an empty table gave no row instead of an error.

Both designs were given 35 backslash commands from psql 15 and 18, nine queries in the style of ORMs,
and every `get` method of pgjdbc's metadata. One answer was lost, `\dX`, until two
functions that it names were added. One was
gained, and the rest were the same. A wrong guess on the way: that `OPERATOR(pg_catalog.=)` could be
read as `=`. It binds as tightly as `||`, and pgjdbc writes it in nearly every query.

With 309 tables and 6,154 columns, medians of 21 calls through pgjdbc, in three alternating rounds on
a machine with a load of over 100.

| call | interpreter, ms | executor, ms |
|---|---|---|
| `getTables` | 4.3 to 6.4 | 1.9 to 3.3 |
| `getColumns`, one table | 3.6 to 8.0 | 4.2 to 11.6 |
| `getColumns`, all | 20 to 23 | 23 to 32 |
| `getPrimaryKeys`, `getIndexInfo`, `getImportedKeys`, one table | 1.8 to 7.2 | 2.2 to 5.4 |
