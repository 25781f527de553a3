# A stale outer join, or an empty read by an expression, let a duplicate in

**Found by** a tester who read the check of stale reads against its promise.

**How it showed.** A transaction listed the orders without an invoice, by `LEFT JOIN … IS NULL`, and missed an invoice that had been confirmed. Its insert made a second one, and an upsert replaced the first. Outside a transaction, Django's `get_or_create(email__iexact=…)` made a second user, 5 times of 5.

**Causes.** Two answers are compared table by table, by the rows' keys. Rows whose key is null were skipped, so both answers seemed to show no invoices, and to agree. And an empty read outside a transaction forbade an insert only if it had a plain equality, which `upper(email) = upper($1)` is not.

**Fix.** The rows without a key must agree too, or the read counts as having missed any row of that table. Any empty read that has missed a row forbids the inserts that it could have shown.

A new tester found that the first version lost writes. It put that coarse verdict in the place of the comparison by key, and so forgot a row's stale value if any other row had the same. It now adds the one to the other, as `LostUpdatesTest.aChangeInTheEmptyPartOfAnOuterJoinHidesNoStaleValue` shows.

`GeneratedOutcomesTest` then failed one run of three. A session had read the newest row of a table that was still empty, and its unrelated insert was refused. We exempted such reads, which let duplicates in and did not cure the test. [That exemption is gone](bug-refusals-in-random-pipelines.md).

**Cost.** A connection that polls a table, finds nothing, misses a row and then inserts there gets `40001`, whether or not the two are related. We did not count how often.

**Tests.** Two stories in `LostUpdatesTest`.
