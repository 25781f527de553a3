# Drivers' own tests, through a site

## The problem

Our tests of sessions were written by those who wrote the sessions, and the applications that we had tried use a driver in its ordinary
ways. A driver's own tests use it in every way that it has. So each suite below ran twice, unchanged: straight at PostgreSQL 15, and
through a cache 1 or 2 ms from home. Tests that make connections fail on purpose, or that need other hosts, were left out.

| Suite | Tests | Fail only through the site, on 0b37b573 |
|---|---|---|
| Django 3.2: schemas, migrations, transactions, locking, introspection and `postgres_tests` | 1,594 | None |
| SQLAlchemy 1.4: its dialect suite, SQL and part of the ORM | 2,928 | 3, which expect rows in the order of insertion with no `ORDER BY` |
| psycopg 3.1: types, cursors, pipelines, `COPY`, prepared statements and two-phase commit | 3,048 | 4 |
| asyncpg 0.27 | 169 | It hung |
| PostgreSQL's regression SQL, through `psql` | 198 files | 2 files |

## What they found

- **A session that ends inside a group never ended.** asyncpg sends `Parse`, `Describe` and `Flush`, finds that it cannot encode an argument, and
  later sends `Terminate` with no `Sync`. The cache kept both the socket and PostgreSQL's connection. Our generated sessions always finish their groups.
- **A connection's process id could be a stranger's.** A cache numbered its connections from 1. psycopg's test gives that number to
  `pg_terminate_backend`, which ends whichever backend of PostgreSQL's happens to have it. Some applications time out a query in that way,
  and a listener may skip the notifications that bear its own id. Ids now start at 2^30, above any of Linux's. Making such a call reach the
  session would need ids that are unique in the cluster and a rewriting of the statement, and was not built.
- **Home published a table that had just been replaced by one with no key,** whose updates then failed. [That is mended.](doing-no-harm.md#publishing-by-name)
- **A table's owner who does not own the publication** dropped the table's key, and its next updates failed.

psycopg's other three are harmless. Two sort `pg_prepared_statements` by `prepare_time`, which is when the pool prepared them. One counts the
messages before the last `ReadyForQuery`, among which is the token's `ParameterStatus`. In the regression SQL, `\d` also lists the publication.

Twelve more files were not compared, since a statement of 15.19's suite crashes our 15.18 server, with or without a cache.

## Isolation

PostgreSQL's isolation specifications interleave sessions step by step, which is what reads in the middle of a transaction needed. Its own
runner knows sessions by their process ids, so a small one of ours took its place. It ran up to five orders of each of 91 specifications, 311 in all, with
every session at one site 8 ms from home, on df8918a4. It compared each step's rows, tag and error, and whether it waited. No table's rows differed.
What did differ follows from the documented fact that a read in the site takes no lock: `DETACH PARTITION CONCURRENTLY` and `REINDEX
CONCURRENTLY` do not wait for such a reader. Besides that, `pg_stat_activity` shows the statement that we add to a `DROP INDEX`, and a listener whose
transaction is still in the site does not hold back PostgreSQL's queue of notifications.

## A wrong guess

We expected differences in values and in errors, since the site runs SQL itself. There was none. Every fault lay at an edge of the protocol
or in what home does to the database. The suites are slow through a site, because nearly every test makes and drops its tables: Django's
took 278 s against 41, on a busy machine.
