# A write was described with a column's old type

**Found by** the drivers' own tests, as a needless `0A000`. A tester of the clients then showed over HTTP that it could also cut a value.

**How it showed.** Just after `ALTER ... TYPE`, the site answered a `Describe` from a description that it had kept. The driver fitted its value to the old type, as a timestamp to a date, and the write stored that. With `RETURNING`, it failed with `0A000` instead.

**Cause.** Descriptions were as stale as reads may be, and the site declares the types that the client was told when it passes the statement through.

**Fix.** Only PostgreSQL describes a statement that may write. Having home compare the types at the first run would have kept the speed, but only by turning the wrong value into an error that PostgreSQL never gives.

**Cost.** A driver that describes before it binds pays a round trip each time that it prepares a write. For one that does so for every run, a write takes two.

A tester of the core then found that the description of a relation which is not mirrored stayed for good, since a change to its columns alone moves nothing that descriptions depended on. They now end at any change to any relation, which a temporary
table or an `ANALYZE` is too (`OutcomesTest.theDescriptionOfARelationThatIsNotMirroredFollowsItsMigration`).

**What is left.** A query's description may still be 2 s old, unless the session has the migration's token. If it is then passed through, it fails with `0A000`, as in PostgreSQL if it had been prepared that much earlier. The only mend is to pass every description through, and drivers that describe
each query would then have no read answered without a round trip. We tried that, by keeping no description that has columns: `SameAnswersTest.aQueryThatIsDescribedFirstCrossesOnce` then waited in vain for the site to describe its query. We count that as worse, and took it back.

**Tests.** `OutcomesTest.aWriteThatIsPreparedJustAfterAMigrationHasItsNewTypes`, and `aQueryThatIsPreparedJustAfterAMigrationHasItsNewColumns`, which is expected to fail.
