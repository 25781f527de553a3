# A retry failed while its table was out of the site

**How it showed.** In one run of three, `SecondHomeTest` got a `40001` for a row that it had just read again. It was made to wait for an
answer from the site. The known issues had a second entry, for a retry while a table is copied after a migration, and both were this bug.

**Cause.** A read that the log cannot judge makes its table stale until the same query is repeated. To recognise a repeat that
PostgreSQL answers, the site plans it, since the first read's identity comes from its plan. A second home begins by copying its tables, and
a query of a table that the site lacks has no plan.

We had guessed twice before, and a third guess, that the repeat's label was too low, was wrong as well. A simulated move passed 60 seeds
while its client rested before the retry. With a client that retried at once, 6 of 60 failed, and a trace showed the failed plan in each.

**Fix.** If the present catalog gives no plan, and the session has a suspect read with the same text, the query is planned under that
read's catalog. That happens only in this window, so the plan is not kept.

**Tests.** `ReadsBeforeAMoveTest`, and `StaleSavesBesideMigrationsTest.aRetryFreesATableThatHasLeftTheSite`. Both failed without the fix, and
`SecondHomeTest` has lost its wait.
