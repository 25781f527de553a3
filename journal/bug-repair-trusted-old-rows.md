# A repair trusted the old rows, and lost a partition or missed a restore

**Found by** a tester of the mirror, in two forms. A third had been reasoned in [the journal](compare-and-repair.md).

**How it showed.**

- One transaction truncated a partition, and loaded so much into the other that it was given up. That partition's 5,000 older rows then vanished from the sites.
- A database was dropped, and made again from a template. The sites went on serving the rows from before, and home logged `0 rows compared, 0 put right`.
- A row too many and a row too few would have left the counts equal.

**Cause.** A repair read only the rows whose `xmin` was newer than the table's last seal, and counted the rest. That assumes that the store has every older row, and that an
old `xmin` means the same row. In the first case home had itself emptied the table, since all the partitions that it still followed were truncated. In the second, the copy had the same ids.

**Fix.** Every repair compares every row. The count, the reading of keys alone, and the store's running sums are deleted.

| option | |
|---|---|
| Forget the horizon at a truncation, and add the database's id to it | It mends the two instances. But `CREATE DATABASE ... OID` brings the id back, as our test does, and equal counts would still prove nothing. |
| Keep the horizon within one stream, and look up the keys of the old rows | Sound as far as we could see, but most of a comparison's time is those look-ups, so it would save little on narrow rows. |
| **Compare every row** | It has no premise. It is what a restart of home or a failover did already. |

The horizon remains for one question, whether a rewritten table has kept a row's version, and lasts only as long as one connection.

**Cost.** A table is out for longer after a lost slot or a bulk change that was given up. The earlier measurements give the size of it: 33M rows took 31 s to compare
without a horizon, and 3.4 to 3.9 s with it and the count.

**Tests.** In `WrongRowsTest`: `aPartitionThatIsGivenUpOutlivesTheTruncationOfTheOthers`, `aDatabaseThatIsRestoredFromATemplateIsComparedWhole` and `aRepairTrustsNoStoredRow`. All failed before.
