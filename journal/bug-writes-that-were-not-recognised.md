# The check of overwrites let through what it did not recognise

**Seen.** Testers of everyday use, of transactions and of the operator's tools each undid a confirmed commit from inside a transaction.

| What passed | Cause | Now |
|---|---|---|
| Django's `groups.set()` brought a withdrawn membership back. | An insert with a serial key counted for nothing. | An insert counts if its row may meet the conditions of a read that has gained or lost rows. |
| `h = h \|\| 'n=>6'` and `n = least(n + 1, 6)` | A list of operators and functions was taken to build on the column, whatever its type. | Only a sum does, on an exact number, with no operator of the users' in reach. |
| A write through a view that was taken out, or whose query home could not read beside a migration | The catalog has such a view as passed through, which was taken for a table of its own. | It may write anything. So may a name that the catalog lacks. |
| `SELECT set_balance(...)` while home had no slot | The catalog is empty then, and a function that it lacked was taken for PostgreSQL's. | With no catalog, only words that are known to read count as harmless. |
| A write to a partition that was detached after the read | Its name had become that of another table. | A name that stood for another's rows at the read still does. |

**Fix.** These were the sixth crop of one kind, so [the rule was turned round](proving-writes-independent.md).

**Tests.** The first stories of `LostUpdatesTest`, its `itHoldsForAPartitionThatIsDetachedAfterTheRead`, `ActsTest`, `IncrementsTest` and `GeneratedSavesTest`.

**Cost.** After a stale read of the same row, `text || 'x'`, `array_append`, `n * 2`, `NOT flag` and sums of floats now get `40001`.
