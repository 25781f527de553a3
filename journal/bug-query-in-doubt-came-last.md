# A write in doubt replaced its role's later write, if either was `SELECT f()`

**Found by** a tester who checked the order of writes under faults.

**How it showed.** A write waited for a row while its home node was cut off from PostgreSQL, and got `08007`. Its role's next write was confirmed, and the first then replaced it. One of the two was a query that called a function.

**Cause.** A site queues any `SELECT` as a read, and home took that for proof that it writes nothing. So it [neither doubted such a statement nor held it back](bug-write-in-doubt-came-last.md).

**Fix.** Home asks its catalog whether the statement may write, and takes it to if it has not seen the whole request.

**Cost.** A read that is over 16 KB, or that calls code which home cannot read, now waits for its role's writes in doubt.

**What is left.** The same tester killed a cache under such a write. Its client retried 0.2 s later, before home could miss the cache, so nothing was in doubt yet. Holding a commit until it has been answered does not help there, since home does send it. That is a known issue, with no fix tried and no test.

**Test.** `WritesInDoubtTest.aQueryThatCallsAFunctionWaitsForItsRolesQueryInDoubt`.
