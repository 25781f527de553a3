# Home kept the text of every statement that a transaction had closed

**Found by** a tester of crashes, by reading. No node was seen to die of it.

**Cause.** An import may prepare, run and close thousands of long statements in one transaction. `Transcript` kept each by its name until the end, and no limit counted them.

**Fix.** A Close lets the text go. An error makes PostgreSQL skip a Close, so what the closed statements may do is kept in one bounded summary, which counts for any later `EXECUTE` or unknown name.
An earlier draft forgot all statements beyond 4 MB, open ones too, and so could have pinned a session for nothing.

**Test.** `PoolTest.aTransactionKeepsOnlyTheEffectsOfAClosedStatement`. A home of 512 MB also lived through 260 statements of 1 MB, but that took 100 s and was not kept.
