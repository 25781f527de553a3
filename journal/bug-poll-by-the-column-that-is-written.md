# A poll excused a write by the column that it sorted or selected by

**Found by** a tester of [the fix for polls](bug-polls-that-still-excused-a-write.md).

**How it showed.** A stale poll had `ORDER BY code`, or `state = 'new' AND code = 'c1'`. After the same poll, a save `WHERE code = 'c1'` undid the commit that had taken the row.

**Cause.** A worker's claim repeats the poll's conditions, and has to pass. So no column that the poll tested was taken to single out a row.

**Fix.** A column that the poll only sorts by singles out a row. So does any, if the write leaves out one of the poll's equalities.

**Cost.** A blind update by only some of a stale poll's equalities fails twice, such as one for a whole tenant.

**Open.** A poll such as `code = 'c1' AND due > now()` still excuses a write by `code`. The site reads only equalities, and a mirror does not know which columns are unique. So this write looks like the claim after `state = 'new' AND due < now()`.

**Tests.** `LostUpdatesTest.norIfThePollSortsOrSelectsByThatColumn`. `norIfThatIsItsOnlyEquality` shows what is open.
