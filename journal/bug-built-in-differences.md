# Where the built-in database differs from PostgreSQL

**Found by** [our runs](values-against-postgresql.md) of PostgreSQL's regression SQL, and of [the generator](unknown-sql.md).

We tried each kind that those had left, in 45 statements against the built-in database and PostgreSQL 18. None gave or
stored another value for a user's rows. These differed:

| statement | PostgreSQL | built-in |
|---|---|---|
| `WHERE (SELECT n FROM t) = 1 AND false`, with several rows in `t` | No rows | `21000` |
| `WHERE id < 0 AND (SELECT n FROM t) = 1` | `21000` | No rows |
| `SELECT 1/0` from an empty table, or in a branch of `CASE` that no row takes | `22012` | No error |
| A `numeric` beyond the documented digits; `pg_proc`; `pg_typeof` | An answer | `0A000` |
| A default's and a check's text in the catalog | With casts and brackets added | As it was written |
| `pg_indexes` for a `DESC` index | `DESC` | Without, as the index is |
| Sequences, `NOT NULL` constraints and most types in the catalog | Listed | Not listed |

**Why they stay.** The first three rest on which expressions PostgreSQL's planner folds or runs first. Its manual leaves that
order open, and it changes with the plan, so matching it would take its planner. The others are refusals, or a true
description of a database that has no such objects. Gaps in a serial column, `SET id = id + 1`, and statements that are wrong in two ways gave the
same results in this run, though the regression SQL has cases of each that differ.

**What was tried.** We folded an `AND` or an `OR` that a constant decides, and held 20 such conditions against PostgreSQL 18. That mended six needless errors. It left `AND 1 = 0`, which takes folding every
constant, and the second row above. And three statements that PostgreSQL refuses were now answered: `1/0 = 1 OR true`, `1/0 = 1 AND false`, and one with an ungrouped column in the part that was folded away.
Sites share that planner. In front of PostgreSQL a needless error only passes the query through, while an answer in the place of an error is wrong. So we took it out.

**Test.** `TransactionsTest.aSubqueryThatAConstantMakesNeedlessFailsNoWrite` is expected to fail.
