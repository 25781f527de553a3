# Reads in a transaction that has written

In unmodified applications at a far site, such reads were the largest cause of waiting. The rule went by whole tables, and three other things sent a statement home for nothing.
These are round trips at 150 ms, once warm. The first column is counted from the old rules, and the second was seen. The changes do not bear on each other's lines.

| After an `UPDATE` of one row by its key | Before | Now |
|---|---|---|
| A read of a child with `ON DELETE CASCADE` or `SET NULL` | 1 | 0 |
| A read of another row of the same table | 1 | 0 |
| A read of the written row | 1 | 1 |
| Three `SAVEPOINT`s and their `RELEASE`s | 6 | 0 |

## Cascades

Home's graph had one use for updates and deletes. An update now names its columns, and only an `ON UPDATE` action on one of those follows from it. Leaving out `ON DELETE` alone
would not have done for schemas that have `ON UPDATE CASCADE` on every key. A trigger or a generated key makes an update count for every column. Through a view or a partition it counts as a delete too.
The list of columns is read to the statement's end, since `IS DISTINCT FROM` or a column `t.where` would seem to end it early.

## Other rows

The [imprints](imprints.md) say which rows a write can have touched, and home's note with each reply now says whether they count. The shared token uses them to spare a wait, and
can always fall back on the log. Here there is no such thing, so the check is made on every answer as it leaves the cache, wherever it was computed. An answer that comes without its ranges counts as met.

- A write by key does not say where its row lies in other indexes, so the row is looked up. The transaction holds its lock, so any state from the reply's token on has it as the write found it. An earlier state is not used.
- Every such read waits for the log to reach that token, since the write may have waited for another's commit. A read of the written row would wait and then go home all the same. So it is first tried on the rows at hand, and leaves at once if it meets the write there.
- Kept answers have no ranges, and still go by tables. After 32 writes or rows, so does everything.

These reads get their [second look](lost-updates.md) like any other.

## Savepoints

| Design | Why or why not |
|---|---|
| Answer, and send it on at once | Nothing is answered in the site while PostgreSQL owes a reply, so the next read would wait out the trip. Not built. |
| Put it ahead of the next Query's text | A syntax error there would take the savepoint with it. Not built. |
| **Answer, and have home run it by itself ahead of the next group** | A transaction is handed over in the same way. If it fails, the session ends. |

A `RELEASE` is answered only if it cannot fail. The site knows some of the savepoints, in their order, and forgets them all at any statement that it cannot follow. It does not learn one that was passed through, since that may have failed.
Reusing the text of a hand-over was the first plan. But while that is not empty the site reports its own settings, which PostgreSQL may have changed since.
The check for lost updates has to hear of these savepoints, or a rollback to one would wipe out the earlier writes from its ledger.

## Named portals

With a fetch size, pgjdbc binds each query to a new portal, and closes it with the next. The site could rule out neither that PostgreSQL had the name, nor answer that Close, so one write sent all the rest home.
It now knows which names were bound there, home says whether a routine may have opened a cursor, and the Close goes with the next group.

## Checks

`OwnWritesTest` sends random transactions to a site and to twin tables in PostgreSQL, with migrations and another session's writes in between.
Given a table with an index on `citext`, it halted the cache within seconds. The written row's value was taken for a key, which it is only once it has been folded. The shared token uses the same code. Such a column now gives no bounds.

`now()` inside `BEGIN` has [an entry of its own](time-of-a-transaction.md).
