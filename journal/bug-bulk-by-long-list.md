# A bulk update by a long list hung every cache

**Found by** a tester of the caches, on the built-in database. The same tester read the second half out of the code.

**How it showed.** After `UPDATE ... WHERE id = ANY (...)` with 50,000 ids, a cache answered nothing for over 40 s.

**Cause.** The log carries a bulk change's statement, and a cache repeats it on each page. For each page it parsed and
sorted the list again, twice, on the thread that applies the log. Only the statement's text was weighed, not its values.

**Fix.** A statement is repeated only if it has at most 2 KB of text and 1 KB of values. Otherwise home leaves it out of
the log, and caches fetch the rows again. A cache makes the same test of what it is sent. That also bounds what the 128
remembered statements of an index can take.

Parsing the list once for each thread would keep the rows, but each page would still be held against every value in it.

The disk's writer read 256 KB of rows at a time, but had no bound on what a statement made of them. It now drops the
range if they grow past 16 MB.

**Cost.** After a bulk update with more values than that, reads of the ranges that it covers go home until the site has
fetched them.

**A short statement can compute its list.** We then showed that too. After an update with `<> ALL` of a list of 100,000 that
`repeat` and `string_to_array` made, reads of another table waited 5.5 s, and the cache had not recovered after 15 s. A list of
such functions would never be complete, so `FrugalRewrite` counts the work. A copy of the statement may compute on 256 KB, or
on 16 times the rows that it has been given. Once one goes beyond that, every copy fails at once, and the pages are fetched
again. Without that shared mark each page would still have paid for a try.

**Tests.** `HeavyRequestsTest.aBulkUpdateByALongListIsNotRepeatedOnEachPage` and `aBulkUpdateThatComputesItsListIsNotRepeatedOnEachPage`, and
`RowKeeperTest.rowsThatABulkUpdateMakesManyTimesWiderAreDropped`.
