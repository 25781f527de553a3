# Two rows that swapped a value passed for unchanged

**Seen.** Earlier attacks on [the check of overwrites](lost-updates.md) had varied the write. A tester now varied the read, and the commit that it misses, at a site 200 ms from three home nodes.
These committed over home's commit in all three tries. The first takes only a list that is put into another order, or a default flag that moves to another row.

| Read | Cause | Now |
|---|---|---|
| It has the table's key only through a join or a cast, and two rows swap a value. | Rows without a key were compared as a bag, which a swap leaves the same. | If several of them now stand beside other fields, the columns in which they differ count as changed. |
| The write has `AND state = 'free'`. Home changes the state and another column, and frees the row after the second look. | The second look's values were taken to hold until the write. | A write also counts if the row met its condition when it was read. |
| `lag(total) OVER ...`, or a `WITH` in a subquery that is joined to itself | A change was put down to the row that showed it. | Such a query tells no rows apart. |
| `c.balance` for a function of the row, `c.to_jsonb`, `THEN c END`, `FROM t * c` and `(a JOIN t ON ...) j` | The words showed no use of the table, or of the column. | Each is followed. So is an operator or a cast whose source may read a table, which we did not see fail. |

For the second we could have gone by the write's tag alone. But a version check would then fail in a `WITH`, or if its `COMMIT` is sent with it. So a condition is trusted to stay false
only on a column that is named as versions and stamps are. A column that the condition itself checks is never lost. The price is a needless failure where a write of many rows passes over
one of which home has just changed both a column of the condition and one that is set.

For the first, `SELECT state, count(id) ... GROUP BY state` would have looked like a swap whenever two counts moved. A key that is only counted is therefore not taken as read.

## A deferred trigger's writes were checked too soon

Home [runs deferred triggers ahead of its last look](bug-code-after-the-last-look.md), by `SET CONSTRAINTS ALL IMMEDIATE`. That also ends the deferring of whatever those triggers write, which a commit does not.
So one that inserted a child before its parent got `23503`, and one that posted two legs to a ledger failed its balance check. PostgreSQL commits both.

We know of no way to run them and keep the mode. Trying under a savepoint would run them twice, and would miss a nested trigger that succeeds on a half-written state.
So home leaves them to the commit if they can write to a table with anything deferrable, and doubts that commit. It costs two trips while the reads may be stale, and `40001` if they were.

## Needless failures

These gave `40001` after a stale read though they lose nothing, and no longer do: `n = n + CASE ... END`, a column named `update` or `delete`, and any write to the table beside a call of
compiled code that writes nothing, such as `gen_salt()`. The catalog had that knowledge only for the routines that triggers reach. Our first fix of that lost an update, since a body with `RETURN` that reads a view which calls a writer
had counted as writing nothing. The catalog now lists what such a body reads.

These still do:

- `n = n + 1` beside a user's function that writes to another table, or beside an `EXPLAIN`. Home names the tables of the whole transaction, and not those of the call.
- The same if a column is named as such a function, and written after a dot.
- A `DELETE` after a stale `count(*)` of its table.

## What held

2,233 random transactions of increments, saves, savepoints and deferred checks followed a stale read, in random mixes of simple queries and pipelines. Each was repeated straight on PostgreSQL. None lost an update.
After the fixes, 30 clients confirmed 71,000 such commits through 24 kills, stops, pauses and cuts. None was missing or undid another, no statement took over 5.25 s, and 3 of 10,641 refusals were needless.

**Why no test saw it.** Nearly every story changed one row, once, and read it plainly.
