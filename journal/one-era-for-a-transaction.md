# One era for a transaction on a standby

## The problem

A snapshot holds rows, but a query finds its files, indexes, partitions and rights in the newest catalog. On a primary,
migrations wait for the readers that this could harm. They do not see a standby's, so
[reports there showed states that never existed](bug-standby-snapshot-outlived-a-migration.md). A later query must prove
that the standby has replayed no such change since the snapshot.

## Options

| Option | Outcome |
|---|---|
| Send all such transactions home | Kept in reserve, and not needed. Reports are half of the reason for a standby. |
| Watch the commands that the testers found | Not built. The next kind of migration would be missed again. |
| Hash the whole catalog on the standby, in the snapshot and after each query | Not built. It is exact for lasting changes, but one hash takes 4 ms with 50 tables and 70 ms with 5,000. |
| Put tripwires on the standby's watch, and hash only when they trip | Not built. Each temporary table trips them, and every cache would hash for itself. |
| **Require the first query's era** | Chosen. Each answer already waits until the log has passed all that it saw, so it costs a query nothing. |
| **Have the witness look for outdated rows of the relations that were opened** | Chosen as well, for the second gap below. |

## What the era missed

We first took the era for complete. It had three gaps.

**Catalogs that no list had.** The fingerprint was written for what the mirror reads. It left out the columns and
indexes of excluded tables and materialized views, tables' constraints, rights on the system's own tables, and a dozen
small catalogs. `SystemCatalog` now lists them once. The fingerprint, the tripwires' hash, the version of the routines,
the rights that `postgres check` asks for and the witness are all made from it. A test holds it against the server's
own list, so a catalog can be left out only with a reason. `CatalogReader.VERSIONS` and the gateway's `GraphReader.HASH`
keep their own lists, since each says only which of its own readings to repeat.

**A migration that is in the WAL, but not yet visible on the primary.** A seal waits until the streamed commits show,
but the stream omits a commit that changed no published row. If its process stalls just after its commit record, the
standby replays it while home's look still misses it. The witness closes that for relations: a row of the catalog that
the snapshot sees, and whose `xmax` has committed, is outdated. What remains in that moment are new policies, routines
and memberships. Their commit has not returned yet, and the primary shows the same to a transaction that overlaps one.

The first draft counted any recent `xmax`. But `REFRESH ... CONCURRENTLY` updates its view's row as it begins, so all
reads of the view would have gone home until it ended. `pg_xact_status` works on a standby, and tells the two apart.

**[A change that was announced one seal early](bug-change-told-before-its-place.md).**

Single queries and kept answers rest on the same era, so they had the same three gaps, and no other that we found.

## What it costs

Straight on PostgreSQL 18, by pgbench with prepared statements. Each range is of three runs of 2 s, on 32 cores with a
load of about 50. Times are in ms.

| Statement | Tables | Before | After |
|---|---|---|---|
| The hash in each heartbeat | 50 | 0.34 to 0.42 | 0.42 to 0.51 |
| The full fingerprint, after a wire has tripped | 50 | 1.4 to 2.3 | 3.2 to 5.5 |
| The same | 5,000 | 41 to 53 | 67 to 81 |
| A transaction of one read and its witness | 50 | 0.21 to 0.27 | 0.30 to 0.46 |
| The same | 5,000 | 0.37 to 0.48 | 0.60 to 1.07 |

The era is wider than it need be. A migration of any table ends every open transaction, and so does a large shift in a
mirrored table's statistics, which reaches the sites as a new catalog. The witness alone would be narrower, but it cannot see
a row that has been added.
