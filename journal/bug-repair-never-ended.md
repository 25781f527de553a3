# A repair never ended while a small partition kept getting a new file

**Found by** a tester of the fix that made [every repair compare every row](bug-repair-trusted-old-rows.md). The fault was older, but repairs had been too short to show it.

**How it showed.** A table of 6M rows was given up once. A partition of one row was truncated or vacuumed every 2 or 3 s. The table was still out after 45 s, and PostgreSQL was scanned at full speed throughout.

**Cause.** A new file moves rows between pages, so any change of any partition started the comparison again from nothing.

**Fix.** A repair now goes on when partitions come, go or get a new file, and notes which. Its sweep looks up every stored row that it has not seen, so all that it can get wrong is to lack rows of those partitions.
That is just the doubt of a newly attached one, so they are then read again, by themselves. Rows that it read from a truncated partition may be stored under that partition's old number, so no purge starts meanwhile.

[A first copy](bug-first-copy-never-ended.md) had the same fault.

**Cost.** None.

**Test.** `OutagesTest.aRepairGoesOnWhileOtherPartitionsChange`, which failed before.
