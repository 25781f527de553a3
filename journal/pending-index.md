# Holding a read against many pending writes

## The problem

A read may pass the writes whose [imprints](imprints.md) it does not meet. Each read copied the list of its tables' pending writes, and tried each against each range that it had scanned. An update by key does not bound a secondary index, so a
read by one also looked up every such write's row, and then tried all other writes against that row. At 5,000 writes a second through a cache, its event loops took three times the processor that they did with the same writes made at home.

## Options

| option | against it |
|---|---|
| A hash of the keys written | Reads and writes both have ranges. |
| An index of the imprints as they are | The costly writes are those that cover a whole secondary index until their row is known, and the row has to be that of the read's own snapshot. |
| An index for each event loop | Each loop would look up every row. |
| One index under a lock | A hot table nearly always has a write pending, so all loops would queue there. |
| **One index that never changes, for each state of the rows** | Chosen. |

A table's `Backlog` is a list that grows at its head, so a write costs one node and a read takes the head as it is. The first read after a frame places the writes that are still pending, by their rows, in an interval tree, and leaves that on the head.
A read that finds a newer head adds only the new writes, copying one path for each range. Two loops may do the same work at once, and either result will do.

A later write to the same row can make an earlier one's place unsure. The tree finds those by primary key, and takes them again with wider ranges. The narrow ones stay, which can only make a read wait. `OverlapTest` holds all this against the old
code: it never passes a read that the old code stops, and stops fewer than one in 200 of the others.

A list used to keep 256 writes, which at 5,000 a second is 50 ms. It now keeps 512 to 1,024.

## Measured

A cache of four cores, 250 ms away, answered 10,000 reads a second of a table of 1M rows, half by key and half by a secondary index, while the same role wrote other rows. The builds ran in turn, twice, on a machine that other work kept
full, so only the processor time can be trusted.

| writes a second | event loops before, cores | after | p99 by the index before, ms | after |
|---|---|---|---|---|
| 5,000, straight to PostgreSQL | 0.53; 0.49 | 0.52; 0.51 | 4; 3 | 12; 4 |
| 2,000 through the cache | 0.94; 0.93 | 0.80; 0.79 | 6; 6 | 11; 4 |
| 5,000 through the cache | 1.52; 1.53 | 1.18; 1.14 | 21; 23 | 9; 6 |

In a profile of the last row the check has 13% of the loops' time, nearly all of it in placing writes, and under 1% in searching. Most of the rest of the rise is the passing of the writes themselves. Reading a write's imprint from its text has 5%.
