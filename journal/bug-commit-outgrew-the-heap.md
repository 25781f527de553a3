# One commit killed every home node, and again at each restart

**Found by** a tester of the mirror.

**How it showed.** One `DELETE` of 39,000 rows of 100 KB ended all three home nodes with `OutOfMemoryError` in about 7 s, and writes to any table got `57P03`. A restarted node got the same commit from the slot.
Setting the long column to null did the same, as did a deletion that was rolled back, and an `INSERT` of 390,000 short rows into a table with 12 indexes.

**Cause.** The limits counted rows and streamed bytes. A deletion is only a key in the stream, but its whole old row was read and kept. Each index adds keys, writes and a copy of a narrow row.

Reading for the same mistake found more:

- Rows that moved in an index were listed beside a bulk change by the size of their new form alone, so a frame could carry gigabytes of old rows.
- One short edit could tell every cache to make thousands of long rows.
- The changes of each large transaction, committed or not, stayed reachable from its preview until the next seal. A backlog has any number of them before one seal.
- A comparison reported up to 24 MB of keys to delete at once, and a purge 250 rows of any size.
- 2 MB of messages were decoded at once, though a new column's default can make each row a thousand times as long.
- Up to three staged runs of any size could wait to be folded in.

**Fix.** See [the memory of a seal](memory-of-a-seal.md).

**Cost.** A commit whose footprint is over a third of the heap has its table copied again, though some such commits used to fit. A bulk change that writes over 16 MB of long rows has the sites fetch them. A leader keeps 64 MB in reserve.

**Tests.** `LargeCommitsTest` runs five kinds of change against a heap of 512 MB. `HeavyChangesTest` stops a leader in a heavy seal.
