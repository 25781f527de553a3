# Long values beside a counter

## The problem

2,000 rows each had 100 KB of `jsonb` and a counter, which was raised 4,000 times a second for 10 s. PostgreSQL
logged 9 MB, since it leaves a long value where it is. Home wrote 12 GB, and the seals fell so far behind that
reads of another table left the site for 10 of 20 s.

The stream leaves the long value out too. Home read the old row to fill it in, decoded and encoded it, read the
row again for the log, put both whole rows in the log, and wrote the new one once for each index. All of that
went through Raft. Only on the way to the sites was it trimmed to a patch.

## Options

| Option | Verdict |
|---|---|
| Patches in the log and in Raft, and whole rows in RocksDB | Not built. It still reads and writes 400 MB a second for each index. |
| A merge operator in RocksDB | Java has only the one that appends, so a hot row's patches would grow without end. |
| Long values under the hash of their contents | Needs counts of references. |
| Move a value out at the first update that leaves it alone | Not built. The first second would still move 200 MB. |
| Every value of 4 KB or more under its row's key and its column | Chosen. |

A row with such values is stored lean: nulls in their places, and a header that names them. The header starts
with a byte that no encoded row does, so the store's cursors make rows whole without knowing the table, and
nothing above them changed. The values are stored once, however many indexes there are.

An update that leaves them alone goes from the stream to the log as a patch, and never reads them. It takes
the old way if its key changes, or if an index has one of those columns.

## Result

The same load made home write 280 MB, counted from just after the table's copy of 200 MB, part of which was
probably still being flushed. No read of the other table left the site.

A read of such a row at home costs one more look-up for each long value. That was not timed. A site that holds
the table still copies the whole row at each update.

## A note on deleted entries

`max()` over an index whose top entries had been deleted 800,000 times ran 30 times slower than at first, although
the store keeps gaps that scans can jump. A cursor looked for a gap only where it had started, and RocksDB does not
say where it gave up. So ten new deletions in front of a gap hid all of it. The cursor now walks the stretch up to
the next gap by itself, and then jumps. A test sees that no slow step is taken any more; through home's SQL port, the query took 0.45 ms both before and after 800,000 deletions, apart from a first batch at 1.1 ms.
