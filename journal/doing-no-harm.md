# Keeping the application's migrations working

## The problem

PostgreSQL refuses to update a published table whose rows it cannot identify. We had made unique indexes the
replica identity of tables with no primary key. Replacing such an index `CONCURRENTLY` then refused every update
for 12 s, and dropping `NOT NULL` failed outright.

## Which identity

| option | outcome |
|---|---|
| A unique index | Any change to the index or its columns can fail, or break updates. |
| The whole row | Survives all of those. On 18, adding a generated column breaks updates. `publish_generated_columns` mends that only for stored ones, and virtual is the default. |
| Publish only inserts | Needs no identity, but misses updates and deletes. |
| None, and pass the table through | Harmless, and slow for that table. |

Up to 17 `setup` gives the whole row. On 18 nothing does, and `check` prints the statement for the owner to run.
That is a loss: such tables were served before. A running home now only ever takes back an identity of ours, since
it would act in the middle of migrations, and even a millisecond's `ALTER TABLE` can fail a concurrent `GRANT`. It
takes none away from a table that the user's own publication now relies on.

## What any publication forbids

Dropping the key and updating, `SET UNLOGGED` and `SET EXPRESSION` fail for every published table.

| option | outcome |
|---|---|
| Home unpublishes first, on its own connection | The migration has often locked the table already. |
| Retry after the error | The transaction has failed by then. |
| A `SECURITY DEFINER` function | It would appear in the user's schema and dumps. |
| **A statement of ours inside the migration's transaction** | Chosen. It is atomic, and a rollback undoes it. |

For a lost key it runs *after* the change, and asks the catalog which locked tables now lack an identity. So it needs
to understand no names, and dropping a foreign key unpublishes nothing. It is spliced into a simple query's text, with
its tag hidden and errors' positions moved back. In a `DO` block it also follows each `EXECUTE`. `DROP INDEX CONCURRENTLY` shares no
transaction, so there it is committed beforehand. It does not reach functions, or a query of over 1 MB.

Only the publication's owner may unpublish, and home's role is often not the one that migrates. For that case alone we took the third option after all: once a published
table has such an owner, home makes a function through which a table's owner can unpublish that table. Giving the publication to the tables' owner would serve only one owner.

No design reaches every function. We cannot put a statement into its stored source, and unpublishing before the call needs the table's name, which dynamic SQL hides.
A migration also tends to define its function in the same transaction, where home's catalog does not show it. Running the call again after the error would repeat whatever
it does that a rollback does not undo.

## Locks and snapshots

`pg_create_logical_replication_slot` waits for open transactions while holding a snapshot, and `CREATE INDEX
CONCURRENTLY` waits for that. The replication command holds none. Publishing used to queue 1.5 s for its lock, which
the same index build would wait for in turn. It now waits 10 ms, and longer only behind autovacuum.

## Publishing by name

`ALTER PUBLICATION` takes a name, but home decides from a reading of the catalog that is some milliseconds old. PostgreSQL's own
regression SQL, [run through a site](drivers-own-tests.md), drops `base_tbl` and makes it again without a key. Home published the
new table on the strength of the old one's key, and two of the script's updates failed. Dropping the key in that moment did the same.

Reading the catalog again first would only narrow the gap. So each step now checks, after the statement that took the table's lock and
in the same transaction, that the name is still that table's and that it has an identity. Otherwise it rolls back, and home plans again.
