# A first copy never ended while a small partition kept changing

**Found by** the engineer who fixed [the same for repairs](bug-repair-never-ended.md), by reading, and shown by the next.

**How it showed.** A table had 2M rows in one partition, and another that was truncated every 2 s. After 60 s it was still passed through, and home had copied 11M rows.

**Cause.** Any change of a partition gives a copy up.

| option | against it |
|---|---|
| Let the copy go on, and read the changed partitions afterwards | A copy stores rows without looking at what they replace. One that was read from a partition that has since gone could hide a live row, or leave a stray entry in an index. |
| **After two such copies, start empty and in doubt** | Chosen. The repair that fills it already goes on through such changes, and already reads attached partitions in this way. |

**Fix.** The same table was served after 8 s. A tester then truncated twice a second, and it was not: each round that left a partition for later still had to wait its half second to join the catalog,
and was overtaken meanwhile. Now only a round that serves its table starts that wait.

**Cost.** Its rows then pass through the log. Reads of another table meanwhile had a p99 of 0.7 s on a busy machine, and none failed. The self-check of such a table still gives up at each change, which delays nothing.

**Test.** `OutagesTest.aTableWhoseCopiesItsPartitionsCutShortIsFilledByAComparison`.
