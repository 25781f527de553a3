# Dropping and renaming in the built-in store, and setting sequences

## Problem

Release 0.1.0 could only add to a table. A team could not take back a column or mend a name, and after
importing rows with their ids, the next insert into a serial column failed as a duplicate. ORMs also
tell which constraint broke from the error's fields, which we did not send. Folders from 0.1.0 had to
stay readable, and a cache with an old catalog had to stay right. The choices below were reasoned,
not measured.

## `DROP COLUMN`

| option | verdict |
|---|---|
| Rewrite the rows into new indexes | Takes as long as the table is large, within one transaction's memory, and every site would have to fetch the table again |
| Keep the column's place, and take away its name | Chosen. PostgreSQL does the same |

A column with an empty name already existed: subqueries and the mirror use it for values that no
statement can name. So `*` and name resolution needed no change, and the catalog's bytes have no new
field. Three places had counted columns by position and had to learn to skip: an `INSERT` or `COPY`
with no column list, and the column aliases of a table. An `UPDATE` writes null there, so the old value
does go in time.

## Renaming

Checks are stored as text, so a rename edits that text at the places where the parser found a column.
Storing positions instead would have changed the stored form. The table's name before a column is
dropped in the same step, which makes `RENAME TO` the same edit. The checks are then bound again, and
one that used the whole row by the table's name makes the rename `0A000`.

A sequence had no name: the catalog queries made one up from the table and the column. PostgreSQL keeps
the old name through a rename, and migration scripts rely on it, so a rename now stores it. A numbered
column has no default, so the name takes that place in the stored form.

Nothing was needed for old catalogs at caches. A statement travels as text with the signature of its
types, and is planned where it runs. Two columns of one type that swap names have the same signature,
and the statement still means what it should. `edges.sql` has that swap, and runs through two caches.

## `setval`

Sequences live beside transactions, in counters that each batch of commits records. A query that calls
`setval` is therefore sent home as a write, as one with `FOR UPDATE` is.

The trap is that home may run a write twice, and hands the second run the values that the first drew,
to leave no gap. Setting the counter again would move it back behind those values, and the next insert
would repeat one. So a write remembers its settings too, and skips one that it has made. If the second
run sets another value, since `max(id)` has changed, it sets it and forgets what it had drawn.

## Fields of errors

A write's outcome is stored with its error, and more follows it in the same record, so fields could not
go at the end. They go first, each after an empty string where the state would be. No state is empty,
so an old outcome reads as one without fields.
