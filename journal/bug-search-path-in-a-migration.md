# Our statement inside a migration ran operators from the search path

**Found by** the developer of the pool, while mending the same fault there.

**How it showed.** With another role's schema ahead of `pg_catalog`, or with a closer match in any schema of the path, that role's `=` ran with the rights of whoever sent `ALTER TABLE ... DROP` through Tidemark.

**Cause.** The block that unpublishes a table runs on the client's connection. Its tables and functions had their schemas, but its operators, and its `IN` and `CASE`, did not.

**Fix.** Every operator is written with its schema. Setting the path inside the block would have been shorter, but it cannot be put back exactly as it was. Home's own connections fix their path as they log in, and both
of our functions fix theirs.

**Cost.** None.

**Test.** `HarmTest.ourStatementsInAMigrationRunNoOperatorFromTheSearchPath` shadows five operators for seven types, and runs each kind of block. It failed before.
