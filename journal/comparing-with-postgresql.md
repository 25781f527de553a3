# Comparing answers with PostgreSQL

## The problem

Within the subset, results must equal PostgreSQL's. But SQL leaves some things open, and two correct
databases differ on them: row order, which of two equal numerics stands for a group, which of two
errors is reported, and whether `1/0` in a row that is not needed is evaluated at all. Ignoring all
such differences would hide bugs. Avoiding all such statements would leave errors untested.

## The choice

The generator marks each statement with just the leeway that it needs (`Step.Leeway`). Most queries
are built from operations that cannot fail, and must match exactly. A statement with leeway that
fails on data on one side only is *undecided*; if it was a write, the story ends there. A run fails
if 2% are undecided or under 20% give rows, since either would make agreement cheap. In practice the
shares are about 0.1% and 45%.

As a control, PostgreSQL was compared with a second PostgreSQL that had sequential scans, hash joins
and hash aggregation turned off: no mismatch in 19,224 statements.

Values come mostly from a handful for each type, so that keys collide and predicates select rows.

## What it found

| run | statements | mismatches |
|---|---|---|
| Executor, seeds 0 to 1,199 | 202,631 | 2, from one bug |
| Executor after the fix, seeds 1,200 to 6,199 | 840,804 | 0 |
| Cluster with held rows, 420 stories, half in binary | 76,154 | 0 |
| Cluster, 30,000 rows and bulk writes, 12 stories | 5,004 | 0 |
| The same with 2 MB for each cache, 4 stories | 1,668 | 0 |

The bug: a `timestamptz` literal with no offset in a `DEFAULT` was read again in each writer's time
zone. PostgreSQL fixes it in the zone of the `CREATE TABLE`. It took a change of zone between the DDL
and the insert, and showed first at seed 357, far beyond the seeds that the suite runs.

One long cluster run failed through the harness: forced to binary, pgjdbc names each plain statement
and leaves it prepared (300 of 300 on PostgreSQL too), which reached Tidemark's limit of 10,000 for a
connection. The table has the rerun, with the statements closed.

## Whether it can fail

Bugs were planted one at a time, and the suite's usual seeds were run.

| planted bug | caught by |
|---|---|
| A row that *leaves* a predicate does not invalidate | `ClusterTest`, 38 mismatches |
| A repeated local time takes the earlier instant | `ExecutorTest`, 13 mismatches |
| `-0` and `0` have different keys | `KeysTest` (the build stopped there) |
| The time zone is no part of a result's key | **missed** by `ClusterTest` |
| An update from `7.1` to `7.10` is no change | **missed** by `ClusterTest` |

Both misses need a particular query to be cached, then one particular event, then the same query
again, which ten random stories did not produce. They are now scripted in `edges.sql`, where each is
caught. Random stories are good at the executor and weak at such three-step traps.

The token recipes were checked the same way: with the token dropped, the tests of Java, both Node
drivers, Python and the booking page all fail. The page's test stalls the far site's log for this
purpose, since a browser may be slower than the log.
