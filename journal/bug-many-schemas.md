# With over 32 schemas, a transaction that had written read nothing in the site

**Found by** a tester of local reads.

**How it showed.** With 40 empty schemas, all 20 reads of other rows after a write went to PostgreSQL. The answers were right.

**Cause.** Home names the written tables without their schemas. `WrittenTables` looked for each in every schema, and gave up beyond 32, even when it had no name to look for.

**Fix.** The limit is gone.

**Cost.** One lookup for each schema and each table that has no imprint, once for each reply after which the site reads.

**Test.** `CollisionsTest.aTransactionThatHasWrittenReadsOtherRowsInTheSiteAmongManySchemas`.
