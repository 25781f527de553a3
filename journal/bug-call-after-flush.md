# A procedure could not commit after a `Parse` and a `Flush`

A tester of sessions found it with asyncpg, whose `prepare` sends those two. A `CALL` that commits then got `2D000`, and `VACUUM` got `25001`.

**Cause.** The site had answered the `Parse`. To give PostgreSQL the snapshot that it would have taken, the site had it run a query unseen, and that put PostgreSQL into a pipeline.

**Fix.** If the client has only parsed, the unseen query is only parsed. It costs nothing.

**Test.** `OutcomesTest.aProcedureMayCommitAfterAParseAndAFlush`.
