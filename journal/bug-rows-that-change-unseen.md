# Extensions changed rows of which the stream said nothing

**Found by** a tester who put Citus, pg_ivm and TimescaleDB behind a site.

| how it showed | cause | fix |
|---|---|---|
| A distributed table was served for good without its writes. | Its rows lie in shards, and the stream names only those. | Only plain tables are mirrored. |
| Every insert into a columnar table failed, direct ones too. | That access method refuses to be published. | Likewise. A `SET ACCESS METHOD` through a site unpublishes the table in its own transaction. |
| After pg_ivm's refresh a site gave 95 for 1095, until the next round of comparing. | A new file with the same columns was taken for a `VACUUM FULL`. | A new file needs evidence. |
| `create_hypertable` failed, 2 s after `CREATE TABLE` as well as at once. | TimescaleDB refuses a published table. | The pool unpublishes it first, as for `SET UNLOGGED`. |
| `setup` stopped at the first table that refused its step. | Only a lock or a race was excused. | It reports that table and goes on. |

## What a plain table is

| option | why not |
|---|---|
| A list of extensions to avoid, or of their catalogs | It fails on the next one. |
| Mirror nothing in a database with an unknown extension | PostGIS or pgvector would cost it every table. |
| Refuse a table with an internal trigger that is not PostgreSQL's | My first plan. Citus and pg_ivm both add one, but pg_ivm also puts them on the base tables, whose rows are streamed like any others. |
| Ask for the plan of `SELECT * FROM ONLY t`, and require a sequential scan | It shows a planner's hook, but needs a lock on each table, and no hash of the catalog covers it. |
| **The heap, and no row in `pg_depend` but the kinds that PostgreSQL writes itself** | Chosen. Citus ties a table to its extension, and pg_ivm ties a view to its base tables. |

A table in a schema that belongs to an extension counts as that extension's. This keeps home away from TimescaleDB's chunks and from the
working tables of pg_repack. Kept answers needed no change, since a query that names a table which is passed through is never kept.

A hypertable with no chunk bears no mark in PostgreSQL's own catalogs, so it is served, rightly, as empty. Its first chunk is a child, which ends that.

## Evidence for a new file

Comparing after every new file would be simplest, but a `VACUUM FULL` or a `TRUNCATE` would then take its table out of the sites. Two things are accepted.

- **A row from behind the horizon, in a file that is newer than the horizon.** Only PostgreSQL's own moving of rows keeps their ids. The old row alone, which sufficed before
  for an altered column, is too little: a table that was filled yesterday and lends its file today is full of old rows. Files are numbered in order, so the horizon now notes the highest.
- **A truncation in the stream, with proof that no other file followed it.** My first version (f59b4514) asked only that its transaction be the last to have written the table's row of `pg_class`, and I took
  an exchange within that transaction for too odd to matter. The simulator served a wrong row from just that within twenty minutes. Now that row must be from the transaction's first command, which leaves no room for
  both. Failing that, the file must never have had a row, or be small and have exactly as many as the stream gave, each from a later command than that row.

**Cost.** A table is now compared, and passed through meanwhile, after a `VACUUM FULL` that finds it or one of its partitions empty or that runs while home is away, after pg_repack, and after a
`TRUNCATE` that is not its transaction's first write and is at once followed by a large load or by other writers. Once the server's ids have wrapped around, any `VACUUM FULL` may cost that.

**What is still taken on trust.** An extension that leaves no tie and writes to a table's present file without WAL is found only by the comparison that runs all the time.
We reproduced that with `heap_force_kill` of pg_surgery, which comes with PostgreSQL, and then looked for any sign that home could watch. On PostgreSQL 18, a table went from three rows to two, and all of these stayed as they were:

- the slot's output, which was empty;
- the current snapshot, since the call takes no transaction id;
- the table's file, its size and its row of `pg_class`;
- its counts of inserted, updated, deleted, live and dead rows, even after a forced flush.

Its lock can come and go between two heartbeats. So only the rows or the physical WAL show it. The first means reading every table every 2 s. The second means a second stream of the whole server's WAL, and still misses an extension that logs nothing.
Mirroring nothing while pg_surgery is installed would cost those who have once repaired a table every local read, and not close even this case. We made the extension, removed a row and dropped it again in one transaction, so that no snapshot had it. A site still counted three rows for two 3 s later. `postgres verify` puts the mirror right at once. The expected failure is `PlainTablesTest.aRowThatAnExtensionRemovesFromItsPageIsGone`.

**Tests.** `PlainTablesTest`, in which a superuser does by hand what the extensions do. All but the one for ordinary ties failed before. The simulator has the migration `EXCHANGE_FILE`. The first four rows above were also run on the extensions themselves, with PostgreSQL 18.
