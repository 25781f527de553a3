# The only writer of a table got 40001 after reading it on a standby

**Found by** a tester of the standby, with single-threaded Rails and a script of 36 forms, of which 12 failed.

**How it showed.** No read had missed a commit, and still a write failed:

1. after `count(*)` of an unmirrored table and the connection's own `INSERT`;
2. after `SELECT *` and a later `ADD COLUMN` or `DROP COLUMN`;
3. after 20 reads of an unmirrored table that were 5 s old.

**Cause.** The log says nothing of an unmirrored table, and the site cannot run a standby's query again. So such a read
stays in doubt until a write may rest on it, and the second look then sees all that has happened since. An early look
was taken only for some writes, never for a count, and only four of them left before the commit. Beyond 16 old reads,
the rest counted as stale.

**Fix.**

- A session that has written reads unmirrored tables at home, except in a read-only transaction.
- Any write that may show in a standby's or a kept answer brings on its second look. If a table is unmirrored, the
  commit waits up to 2 s for that look.
- A session's own migration waits likewise for all its reads to be judged, before it takes its locks.
- Columns that a `*` has gained are left out of the comparison, but only if the log showed that the read had missed no
  migration. A client that missed a column could otherwise copy the row without it.
- A session keeps 64 old reads in doubt. That only moves the bound, which the first rule makes rare.

**Cost.** The first rule costs a trip, and a wasted run on the standby, which names the tables only with its answer. A
write or migration that waits loses a trip for every four reads in doubt. The primary runs more second looks.

**Wrong guesses.** The keyless join table was taken for the whole cause in Rails. So were its own migrations, but the
program makes those on a second connection. Keeping more reads also turned a migration's
`40001` into `53000`, since the looks waited for the lock of the transaction that waited for them.
Counting a session as a writer unless home proved otherwise took the standby from one that only searched.

**Still open.** A dropped column's values are gone, so no later look can clear the read, and it may have decided the
write. Any bound on old reads can be passed. Both need a look at every read as it is made. At home that undoes the
purpose of a standby. On the standby, once it has replayed the gap, it would double each report; this was not tried.

The Rails program still had 6 and 7 failures in two runs, against 3 or 4 before; its statements had none in three
replays on one connection. A trace of the 7 showed that each came from a read that the cache had run itself, just before
the other connection renamed or dropped a column. The site's second look came after that migration, and one read then
failed four writes. Judging such a read by the log up to the migration has not been tried, and it has no test of its own.

**Test.** `StandbyWritersTest`.
