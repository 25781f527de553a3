# A retry that had read again got a second `40001`

**Found by** `GeneratedSavesTest`, whose seed 64 failed in one run of five on an overloaded machine. It reads a row that home has just deleted, and upserts it.

**Cause.** A commit is refused as soon as one of its reads is known to be stale, and only reads with a verdict heard of the refusal. An earlier read of the same row could still be in doubt. When its verdict came, it knew only that the row had been read again, so it still forbade bringing the row back. We had guessed at a timeout, but none is needed.

**Fix.** A read in doubt keeps the refusal, and applies it to its verdict. A `53000` still counts for nothing, since it tells the client of no stale read.

**Test.** `LostUpdatesTest.aRetryPassesThoughOtherReadsWereInDoubtAtTheRefusal` stops the log and makes more reads than PostgreSQL is asked about at once. It failed without the fix. With the log running, all verdicts came together and it passed. We never saw seed 64 itself fail again, before or after.
