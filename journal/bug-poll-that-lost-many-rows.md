# A poll that had lost over 64 rows excused a write to one of them

**Found by** a tester of [the fix for polls](bug-polls-that-still-excused-a-write.md).

**How it showed.** A stale poll showed 100 jobs, of which 70 had been taken. After the same poll, a save that was computed from the first copy undid that commit.

**Cause.** Over 64 differences are summed up in one record, which did not say that rows had left the list. The same query therefore replaced it.

**Fix.** The rows that have left get a second record, of the kind that one lost row has.

**Cost.** The first blind write to one of those rows fails. A refusal and another poll ended the doubt for all of them, until [a later fix](bug-refusal-that-freed-lost-rows.md).

**Test.** `LostUpdatesTest.norOneThatHasLostManyRows`.
