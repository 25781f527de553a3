# The check of stale reads slowed sessions that never wrote, and sent reads home

**Found by** a tester of that check, and by the main benchmark. Pages of 60 busy rows fell from 45,845 to 1,846 a second, and 16 to 19% of the benchmark's reads left the site.

**Causes.**

- Each answer that differed from its second look was parsed and compared at once.
- After a refusal, all of that session's reads of those shapes went home for 3 s.
- A role's few waits were counted when they were answered, so every read that began during that round trip waited too. Any later write to the table then bought more.

**Fix.** The two answers are kept as they are until a write names their table. When a session has over 64, those whose query has been put again are dropped. The rest are compared for a summary. At first an event loop compared only 256 KB a second in that way, and beyond that the summary knew only the table. A retry gets as many fresh reads as its transaction had, one for each read in question, and 16 more. A wait is taken when a read begins, and only a write within 16 reads buys more.

We considered never comparing for a summary. Then 64 stale reads of one table would make the whole of another suspect, even in a session that costs nothing.

A new tester broke the first version within ten minutes:

- With a burst of 0.5 MB, a job that read 20 pages of 100 KB lost its keys, and undid 14 of 20 commits as it skipped the refused rows. With a burst of 8 MB it still undid 18 of 20, if other sessions had used up the loop's allowance. That job had lost nothing before, so we deleted the allowance, and busy pages are slow again. Keeping such a summary in force after a refusal would have been safe too, but would refuse a connection's blind writes to that table for as long as it lived.
- A retry of 400 fresh reads was refused for ever, since a summary looked for each row among the last 64 reads. After a refusal, any read now frees the refused rows of a summary.
- A retry of 30 busy rows had always outlasted its 3 s of fresh reads. Each such read now renews them.
- A blind write of an unread row is refused for 10 s after 300 stale pages, where it was refused once. A table's only client is refused once after 20 reads on a standby. Both stay.

**Test.** No test asserts a speed. [The figures](cost-of-correctness.md#after-the-comparison-became-lazy) are from the tester's script and the benchmark.
