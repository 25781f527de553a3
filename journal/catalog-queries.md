# Answering catalog queries

## The problem

psql, pgjdbc, Hibernate and postgres.js 3 read `pg_catalog`, some before they will run anything else.
The answers must come from the node, and a query that is not understood must be refused, never
answered wrongly. A statement log from PostgreSQL 15 showed what they send: nine queries for one
`\d`, and in pgjdbc's metadata calls `UNION ALL`, correlated subqueries, `row_number() OVER`,
`_pg_expandarray` in a select list, `OPERATOR(pg_catalog.~)`, array subscripts and `::regclass`.

## Options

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

## Bounds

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
