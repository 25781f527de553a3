# A test of outcomes took a rightful `40001` for a fault

**Found by** the full test run, in which `GeneratedOutcomesTest` failed by chance.

**How it showed.** A session read `SELECT id FROM entry ORDER BY id DESC LIMIT 1` while nine others inserted, and its later `SELECT enter(…)` got `40001`.

**Cause.** The second look shows another row, so the one that was read may have been deleted, and a function may write anything to its table. Mostly the log proves that the row has only made way. It proves nothing across a wide change of the catalog, since a migration can change rows without a word in the stream. A reload of PostgreSQL's settings is such a change, and the test begins with one.

We printed the state at each refusal while eight sessions made just these two statements. Of 1,554 calls 3 were refused, within 30 ms of each other. In each the log had no change to the row, and a change of the catalog just after the read. We did not find out what made that one. We suspected autovacuum, but none of 10 such calls was refused beside an `ANALYZE` of the table or of the catalogs. The earlier guess, a read of a table that was still empty, is a second way to the same error.

**Fix.** The refusal is the rule at work, since the function could as well store the stale id plus one. So the test was wrong. It now accepts that one error, by its message, from a session that has had an answer to a read which the site can run. It still checks that the refused transaction applied nothing, and it needs as many commits and the same faults as before. Each form of write must also commit after such a read, and two more sessions at a time read only in PostgreSQL and may never be refused. With a function replaced at every fault, 4 of 311 sessions were refused and all their outcomes were right.

The exemption that had been added for this test is gone. It let `filter(email__iexact=…).first()` and an insert make a duplicate.

**Cost.** An insert fails after its connection has polled the top of that table, found nothing and missed a row.

**Tests.** In `LostUpdatesTest`, `soDoesACallAfterAReadOfTheNewestRow` gets the refusal every time, and is marked as a needless one. `itHoldsOutsideATransactionForRowsThatCameOrWent` has the duplicate.
