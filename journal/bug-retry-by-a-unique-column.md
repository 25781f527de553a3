# A retry that sought its row by a unique column failed for 10 s

**Found by** a tester of [the fix for polls](bug-polls-that-still-excused-a-write.md), which had caused it.

**How it showed.** A stale read by `code` showed a row that had been deleted. Each retry locked by `code`, found nothing and wrote, and got `40001` 18 times in 10 s.

**Cause.** Only a read by the primary key, or the very same query, could replace a row that a list had lost. A mirror does not know which other columns are unique.

**Fix.** After a refusal, a read whose conditions take in the lost row counts if it finds nothing. If the stale list had no keys, so does any such read without a limit. An update of a row with a known key still has to be refused twice.

**Cost.** Such a read now excuses a write that is computed from the first copy, as the same query already did.

**Test.** `LostUpdatesTest.soCanOneThatSeeksItByAnotherColumn`.
