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

**Still open.** A short statement can compute a long list or a costly value, and that work is not weighed. We have not
shown a stall from it.

**Tests.** `HeavyRequestsTest.aBulkUpdateByALongListIsNotRepeatedOnEachPage`, and
`RowKeeperTest.rowsThatABulkUpdateMakesManyTimesWiderAreDropped`.
