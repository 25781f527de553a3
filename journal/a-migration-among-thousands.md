# What a migration costs among thousands of tables

## The problem

Home [read only the relations that had changed](catalog-by-parts.md), but one `CREATE TABLE` every 2 s among 5,000 tables still gave another table's reads a p99 of hundreds of milliseconds. Among 16,700, which are 50,000 relations, 88% of them failed.
Those are reads of a role that writes, so each needs the log, and no seal or early change passes a commit to the catalog until home has dealt with it.

A new table costs two readings and three catalogs: it is made, it is published, and it is served. A profile of the sealer among 5,000 tables was flat. These are its milliseconds for each new table, without its waits for PostgreSQL, on cores that other work shared.

| | before | after |
|---|---|---|
| Making the sites' catalog | 38 | 18 |
| Adding the statistics to it | 48 | under 3 |
| Encoding it whole for the store | 58 | none |
| Encoding what each table's rows rest on | 32 | 4 |
| Finding the patch, and the tables that it touches | 22 | about 4 |
| Settling every table, and looking for an index to build | 38 | 14 |
| The reader's own passes over all relations | 47 | 15 |
| Judging the tables, and taking that up | 38 | 13 |
| **All, with the ordinary seals of those 2 s** | **440** | **175** |

Each cache, each replica and home's own loop then spent another 30 to 40 ms on the patches.

## Options

| option | |
|---|---|
| Let the early changes flow while the sealer works | They would have to outlive their catalog, and a quick proof that a commit has only made new relations still passes over `pg_class`. A cache applies the patch on the thread of its log in any case. Reasoned. |
| Seal past a new table, and read it on another thread | Every later seal would wait to install that catalog, which was the larger cost. Reasoned, and still the way to 10 ms. |
| Keep each table's bytes, and join them for the store | The megabytes would still be copied, sent to the followers and written twice, in about 28 ms. |
| **Edit the last catalog, and store the patch** | Built. It changes no rule, so a whole catalog can check it. |

## What was built

- **A map that shares its buckets** with the one that it was edited from. There are about the root of its size, so an edit and a comparison both cost that. A catalog's tables and each schema's names are such maps, so the patch, its application and the plans that it affects all come from the buckets that differ.
- **The store keeps patches,** and the whole catalog again after 256 of them, or once they are as large as it is. Release 0.3.1 would misread such a folder, so the format was raised, and going back now takes empty folders. We had declined that price before.
- **The reader keeps its lists** of names, types and collations up by the relations that have changed. With `include` or `exclude` it still passes over all, since attaching one table can decide of others.
- **A table at rest is not settled again** when another has changed.
- **The keeper is woken after the sealer's reading, and not before it.** Its publishing landed within milliseconds of the first seal, and if it comes first there are two readings with no seal between them. We suspect that of two seconds with a p99 of 135 and 210 ms, where the others had 36 to 68. It was not timed by itself.

## What it gains

The application reads one small table 2,000 times a second and writes it 100 times, at a site 150 ms away. These are single runs on six cores of a machine with other work, under a profiler.

| a new table every 2 s | p99 of the other table's reads | failed |
|---|---|---|
| 5,000 tables, before | 268 ms | none |
| With all but the keeper's change | 135 ms | none |
| 16,700 tables, in [an earlier run](catalog-by-parts.md#what-it-gains) | | 88% |
| 16,700 tables, with all | 129 ms, and 1,050 ms for the first three tables | none, and none left the site |

On eight quiet cores, three runs among 5,000 tables had a p99 of 68, 59 and 49 ms. For the first three new tables of each run, on cold code, it was 326, 342 and 231 ms. No read failed or left the site, and no answer was wrong.

**The aim of 10 ms is missed, and the cost still grows with the catalog.** Among 16,700 tables, PostgreSQL takes about 70 ms of each reading and its look, for its passes over `pg_class` and `pg_type`. Home's remaining passes over the tables take about 50 ms for each catalog.
The pool still builds its graph whole, and write replies wait up to 250 ms for that. Only its last step was trimmed. We did not time partitions or views again.

The first copy of 16,700 small tables took 107 s, against 22 s for 5,000. We did not find out why.

## Checking it

`CatalogChangesTest` now also holds the edited catalog, and the one that a site gets by patches, against a whole one after random migrations. `CatalogChangeTest` restarts a node that has stored patches.
