# A transaction on a standby showed states that never existed

**Found by** a tester of sites with a standby, and a tester who held the code against PostgreSQL's promises.

**How it showed.** With no fault, a `REPEATABLE READ READ ONLY` report found a reloaded table empty, a table beside a newer materialized view, values that had been blanked before they were granted, and a sum of 500 for 1,000 beside a `CONCURRENTLY` command. Beside 87 random migrations in two minutes, 28 of some 5,700 answers were of no snapshot.

**Cause.** Files, indexes and rights obey no snapshot. PostgreSQL makes that safe by waiting for readers, but sees only those on the primary. `Gate` let a transaction go on in a new era, and the era did not move for the indexes and columns of excluded tables or materialized views.

**Fix.** A transaction has one era, and the era now follows [every catalog](one-era-for-a-transaction.md). The witness also asks the standby whether a commit has outdated the description of any relation that the query opened. The same load then gave 0 wrong answers in about 7,000, beside 95 migrations.

**Cost.** Any migration gives `40001` to every transaction that is open on a standby: 432 of 6,157 later queries in that load, against 277 of 5,021. The design's entry has the times.

**Test.** `StandbyTest.aTransactionEndsAtAChangeThatObeysNoSnapshot`, `QuestionsTest.theWitnessSeesAMigrationThatItsSnapshotDoesNot` and the later queries of `GateTest`.
