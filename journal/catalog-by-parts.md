# Reading a large catalog by parts

## The problem

Among 5,000 tables, one `CREATE TABLE` every 2 s failed most reads of another table, and ten temporary tables a second took the median read to hundreds of milliseconds. No seal can pass a change to the catalog until home knows what it has changed.

PostgreSQL's log of slow statements and a profile of home showed where the time went. These are the least times in a run on four busy cores, so they only rank the causes.

| step | ms | when |
|---|---|---|
| Hashing every catalog | 40 | After each trip of a wire, in the sealer and the keeper, and in each reading |
| The pool's own hash | 33 | Likewise, while every write's reply waits |
| A hash for each relation, to find the changed ones | 44 | Each reading |
| Starting two queries about routines that were not to run | 99 | Each reading |
| Lists of all names, all views and all published tables | 30 | Each reading |
| The stamps of the pool's graph | 40 | Each migration |

The fourth was a surprise. Those queries were sent with `WHERE false`, so that the batch kept one text, and their time was all in the Bind. In home itself, a quarter of the sealer's time went to encoding two whole catalogs in order to compare them.
A new table costs two readings, since it is then published, and two new catalogs for the sites, since it is then served.

## Finding what has changed

[The stream](catalog-in-the-stream.md) names the transaction, but not its relations.

| option | outcome |
|---|---|
| Scan each catalog for rows of recent transactions | By arithmetic 12 ms at 5,000 tables, most of it `pg_attribute`. It does not show what was deleted. Not built. |
| Ask `pg_filenode_relation` for each relation | Views and partitioned tables have no file, and each invalidation walks that whole cache. Not built. |
| One prepared statement that names every relation | It says only that something has changed, and is analysed whole again each time. |
| **A prepared statement for each few hundred** | Chosen. A constant of the type `regclass` makes a statement depend on that relation, and takes no lock. |
| Find new relations above the highest known id | Ids commit out of order, and wrap around. |
| **Find them by one pass over `pg_class`** | Chosen. It takes 3 to 4 ms for 25,000 rows, and is most of what still grows in a temporary table's cost. |

`RelationWatch` keeps a version of each relation in that way, for the sealer, the keeper and the pool. The traps were these:

- **Asking a wire also sets it again.** A commit between a snapshot and that question would be lost. So wires are asked before the snapshot. A reading must be of one moment, or a dropped partition would leave its parent with a child that is no table, and
  the parent would be copied again. So it asks once more inside its snapshot, and reads what that finds both now and next time.
- **A visible commit may not have announced itself.** It still has its locks, so a reading also reads every relation on which anybody has a strong one.
- **An edit by hand trips nothing.** The versions are sums, so one pass over a catalog gives their total. Each refresh checks that of the policies, rules and partitions, and a sweep that of the other catalogs.
  The sweep no longer needs `pg_class` or `pg_attribute`, whose edits PostgreSQL announces.
- **A view's text changes without the view,** when a column that it names is renamed. Texts are printed again for all that `pg_depend` ties to a changed relation or to the type of its rows.

The routines were read again for each new table, because it has a type. That type now counts only if it is the namesake of another.

## In home

A table that has not changed keeps its entry in the sites' catalog, so two catalogs are compared mostly by identity. A seal for which nothing has changed makes no catalog. A replica applies the sites' patch, and no longer decodes the whole.
Finished copies join the catalog at ten times what making it costs, and not every 500 ms. With 5,000 partitions, four fifths of the sealer's time went to finding each partition in a list of all.

## What it gains

The application reads one small table 2,000 times a second and writes it 100 times, at a site 150 ms away, among 5,000 other tables with two indexes each. Each row is a single run on four cores that other work shared, so only large differences mean anything.

| | a new table every 2 s | ten temporary tables a second |
|---|---|---|
| With [the stream's word](catalog-in-the-stream.md) alone | 87% failed | Median 784 ms, and 44% left the site |
| And reading by parts | None failed. Median 101 ms, p99 1,980 ms | Median 0.3 ms, p99 21 ms |
| And the changes in home | None failed. Median 0.8 ms, p99 952 ms | Median 0.3 ms, p99 190 ms |
| 5,000 partitions, before they were found by id | 94% left the site | Median 0.3 ms, p99 36 ms |
| And after | None left it. Median 0.4 ms, p99 1,216 ms | Median 0.4 ms, p99 907 ms |
| 16,700 tables, which are 50,000 relations | **88% failed** | Median 0.4 ms, p99 1,216 ms |

Each p99 of the last column is set by the one schema that the first temporary table makes. The target of 10 ms at p99 is missed. On a calm day the sweep took 18 ms of PostgreSQL's time about every 2 s, where it took 58 ms about every 3 s.

## What still grows, and what we would try

- **Making a catalog for the sites** still walks every table several times, and the store still writes it whole. Storing patches would leave a folder that the last release misreads, and going back in place is supported.
- **A new schema, or a change to an operator,** has PostgreSQL drop every plan, so every wire trips. The first temporary table in each of PostgreSQL's slots for a process makes a schema too, once. All versions are then read again,
  in 140 to 220 ms at 5,000 tables on busy cores, where the old hash took 40. The rows of recent transactions could narrow that down.
- **The pool builds its graph anew** from stamps that it keeps, and write replies wait for that.
- **The sealer still waits for a reading.** A new table whose name hides no other could be sealed past at once, and read later on another thread. That is the way to a p99 of 10 ms. It must still end kept answers about the catalog, and it does not help a new partition.

## Checking it

`CatalogChangesTest` holds the reading by parts against a whole one after each of some hundreds of random migrations, and checks that partitions and their parents agree while migrations run. The one difference that it found was old and harmless: a
failed statement hides from later readings which command wrote a table's row. The simulator's server answers as an untried version would, so it does not exercise the wires.
