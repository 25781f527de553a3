# A mirrored table through a migration

## The problem

A mirrored table's identity was one hash of its columns, file, partitions and publication. Any difference
copied it again under new index ids, so every cache lost its rows too. On separate machines, with two sites
taking 72,000 reads a second, `ADD COLUMN note text` on 18M rows took PostgreSQL 41 ms and failed 3.3M reads
over 55 s. PostgreSQL touches no row for that statement, and now neither do we.

## Rows that outlive their columns

A stored row has a slot for each column number that the table has ever had. A dropped column is hidden, and
a row that ends early takes the value that PostgreSQL keeps in `attmissingval`. The built-in database's
executor could already do both.

A map from live columns to packed slots was considered. It saves a byte a row for each dropped column, but
it is one more thing to store and to get wrong. Column numbers need no state.

The missing value has to be ours, once read. `VACUUM FULL` clears PostgreSQL's, while our rows stay short.

## Telling what happened between two readings

Any number of statements may fall between two readings of the catalog: one transaction's, or an hour's while
home was down. So the verdict rests only on what cannot be undone. Column numbers are not used again, and
neither a file nor a catalog row's `xmin` comes back.

| Between two footings | Verdict |
|---|---|
| The same file | No stored value has changed, whatever was done to the columns. |
| A new file, and no column's catalog row touched | The same. `ALTER TYPE ... USING` always writes that row, and the stream tells of `TRUNCATE`. This was [wrong for extensions](bug-rows-that-change-unseen.md). |
| A new file, and a column added or touched | Compare and repair, under the same index ids. |
| An enum's old label has a new `xmin` | Likewise. |
| Another key, or a type that we store differently | A new copy. |

The first guess was that every new file means lost rows. The second line makes `VACUUM FULL` and `CLUSTER`
free. But the first one after a column was added with a default clears its missing value, which looks just
like a rewrite, and nearly every real table has such a column. The rows can tell the two apart. A rewrite that computes values gives
every row its own transaction's id, while `VACUUM FULL` keeps the old ids. So one row from behind [the horizon](compare-and-repair.md), sought in
the first 200 pages, shows that nothing was computed. It does not help if the column was added within the same seal, since its value is then lost.

`timestamp` to `timestamptz` was copied afresh, because we believed that stored values carry their type. They do not: both are a count of
microseconds. The two now count as one kind, so the change is free where it is free in PostgreSQL, which is in UTC, and a comparison elsewhere.

## Which column is which in the stream

The stream names a layout's columns and types, but not their numbers, and rows in a new layout arrive before
the catalog has been read.

| Option | Verdict |
|---|---|
| Match by name | Wrong after `RENAME a TO b`, a write, `DROP b, ADD b`. |
| Match by name and type | Wrong in the same way, and a type can change with no rewrite. |
| Order writers against the migration's transaction id | Ids are given before locks are won, so they say nothing. |
| Find the migration's commit in the stream | PostgreSQL leaves out transactions that change no published row. |
| Apply at once, and check afterwards | Needs two paths, and a failed check loses the whole table. |
| Decode at the seal, and try every set of columns that the table can have had | Chosen. |

Three things narrow the sets soundly. A column whose catalog row is untouched had its name throughout. A
description that an earlier seal has placed keeps its meaning, since the stream describes a table again after
any change. And a writer that the catalog's snapshot did not see came after the migration, as it needed the lock.

What is left is mostly dropping the last column and adding another, with a write in the same few milliseconds.
Then only the rows so written are looked up in PostgreSQL, and the table is passed through for those few seals.
Rows that carry an enum label newer than the last seal are treated alike, since it may have been renamed.

Decoding late costs one thing: changes wait as they came, not merged by key. A long backlog on a few hot rows
can now exceed the seal's memory, and is then repaired by a comparison.

When the catalog changes faster than a heartbeat can confirm it, the tables concerned used to be dropped. Now
they miss that one seal. Writing this showed that a copy could also be started from such a catalog, and would
then have met older layouts in the stream. It now waits a seal.

## Indexes

A new index was a second copy of the whole table from PostgreSQL. It is now built from home's own rows, half
a megabyte at a time, while the seals maintain it. The race is a row that a seal changes between a step's
reading and its sending. Each step therefore collects the deltas sent meanwhile, and takes their rows under
the lock by which batches are ordered. Skipping those keys instead would lose the rows that a seal wrote
back unchanged, for which it stores nothing.

A query that prefers the new index goes home until the site has fetched it. That is not solved.

## TRUNCATE and partitions

A truncated table gets new index ids, and the log says that they are empty. Sites hold them at once, with no
fetch.

A new partition is not streamed until it is published. Each seal meanwhile sees that its file has never had
a row. An empty file alone would not show that, since a vacuum can cut one back, but the map of free space
stays. If it has rows, only that partition is read, and the table is passed through meanwhile.

For a partition that goes, nothing said which stored rows were its own.

| Option | Verdict |
|---|---|
| Compare the whole table with PostgreSQL | Worked first, and passes the table through for a scan of it. |
| Index ids for each partition | Every scan becomes a merge, and the planner must prune. |
| Evaluate the partition's bounds | Needs PostgreSQL's hash functions and every type's order. |
| A hidden number in each row, and a list of gone numbers in the catalog | Chosen. One test in the scan, a byte a row. |

The rows are then deleted 250 a seal, as ordinary changes. As one bulk change they would have cost the sites
their secondary indexes. Until then a scan steps over them, so `min(created_at)` is slow for a while after a
large partition is dropped.

## What a new catalog costs the sites

Every catalog went to the sites whole, and dropped every plan and result. It now goes as a patch of the
changed tables, roles and relations. A site keeps each plan whose text names nothing that changed, directly or
through a view or a policy, and results are keyed by plans. Recording what each plan looked up would be more
exact, but it needs a hook wherever the planner reads the catalog, and a forgotten one is a wrong answer.

That was not enough for the altered table itself. On separate machines, through six migrations of the 18M-row
table, no read failed or left the site and 9.6M answers were right. But the second of each had a p99 of 40 to
130 ms, against 2 to 4 ms: the loops spent 700 ms running that table's searches again. So a plan on an altered
table is planned under both catalogs when it is next wanted. If its scans use the same indexes and the same
columns, defined alike, the old plan goes on with its results. Words could not decide this: `*`, a whole row
as JSON and a list of aliases all depend on columns that they do not name.

Answers kept from PostgreSQL all went at any change of its catalog, and even at new statistics. The tables that a query names are not
enough to narrow that: a function can return a table's row type without naming it. So home hashes all that belongs to no table, with the columns of
any table on whose row type something depends. If that hash is as it was, the log touches only the tables that were altered, or that stop or start being served.

At first that hash took in every type and role, so a new table or role ended every answer. These rules made it safe to leave them out:

| Change | Why other answers stand |
|---|---|
| A new table | It can only hide a name, and an answer that could be hidden already depends on all relations. |
| A dropped or truncated table | The log forgets its index, which would read as "untouched". So a site also asks its catalog whether each of an answer's tables still exists. |
| A new role | No existing role has gained or lost anything, which a version of each role's memberships shows. |
| A dropped role | A site gives no answer to a role that its catalog lacks. Answers go by the role's name, so home ends them all if that name comes back. |

A view, a function, a schema, and any change to an existing role still end every answer.

With 3,000 tables, and a column added to one of them five times a second, reads of another table left the site
for these many of 14 seconds. The machine was shared, so only the order means much.

| Build | Seconds |
|---|---|
| Patches, but the whole catalog read at each change | 11 |
| Only the changed tables read | 2, and 4 in a second run |
| Only those judged again, and no second reading while the last seal gave up too | 0 |

## Counts

A site 80 ms away took 1,000 searches a second on a partitioned table of 300,000 rows, with 200 writes a second.
Each line covers the 3.2 s from the statement. No row was copied for any.

| Statement | Reads that left the site |
|---|---|
| Adding a column, with and without a default; widening one; dropping one; dropping one and adding another | 0 |
| A new enum label | 1 of 3,212 |
| Making and dropping an index; a new partition; dropping one; truncating one; `TRUNCATE` | 0 |
| `VACUUM FULL`; refreshing a materialized view | 0 |
| `integer` to `bigint`, which is compared and repaired | All, for 1.5 s; some were refused |

The last took twice as long just after a partition had been dropped, whose rows the comparison then looked up in
PostgreSQL. It now leaves them out.

## Testing

A generator makes migrations of one to six statements from four column names, so that names are often swapped
and used again, with writers running, and now and then with home paused through three of them. After each, a site
is compared with PostgreSQL. Five seeds, of 40 to 120 rounds on PostgreSQL 15, 18 or both, found no difference.

Adding to the catalog showed one more fault, by reading: a mirror that the last build had stored had
definitions with fewer fields, which could not be decoded. They now carry a number for their form, and an older
one is skipped. A cluster of that build, started again on this one, copied its table afresh and answered rightly.
