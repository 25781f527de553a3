# A huge row was held whole, and one of over 1 GB was tried five times

**Found by** a tester, who saw an unrelated table still passed through 20 s after a row of over 1 GB was inserted. The rest was found by reading.

**How it showed.** PostgreSQL cannot send such a row, and needs seconds and gigabytes to find that out. Below 1 GB it can, and our test showed the stream's thread allocating all of a row of 200 MB. A node exits when its heap runs out,
and the next leader would be sent the same row. Any role can also write a logical message of that size.

**Cause.** Every failure of the stream got five tries before a new slot. And the driver has no limit on a message of a copy.

**Fix.** PostgreSQL's error for a limit that is exceeded now leads to a new slot without those tries. `CopyReader` takes each message from the driver's socket itself, and keeps only the start of one over 32 MB. In the stream that names
the table, which alone is put in doubt. In a copy or a comparison it fails that table, as any row over 8 MB does. The driver keeps its socket in a protected field, so this takes reflection. Wrapping the socket instead would not see through TLS.

**Cost.** A row of over 1 GB still costs every table a comparison, since the stream cannot skip it. On a cluster, with nine texts of 125 MB, another table's reads left the site for 6 s, and none failed.
PostgreSQL's error came twice, 4 s apart: a first stream, which has no seal to resume from when it opens, is still given one more try.

**Tests.** `OutagesTest.aHugeRowOrMessageIsNeverHeldInMemory`, which failed before, and `aRowThatPostgresCannotSendIsTriedOnce`, which stands an error in for the row.
