# A long value beside a list ran a cache out of memory

**Found by** a tester of the caches.

**How it showed.** `WHERE tenant = $1 AND id IN (1, ..., 5000)`, with a `$1` of 900 KB, ended a cache with an
`OutOfMemoryError`. PostgreSQL answers it with no rows.

**Cause.** A run records up to 10,000 ranges for each scan, each with two copies of the key. They were bounded in number
only. So were the ranges that a join announces ahead, and those that a run asks its neighbours for.

**Fix.** Once a run's ranges come to 2 MB, each scan's further ones are merged into one that covers them, as they already
were past 10,000. The other two lists stop at 256 KB. Making a long key now counts as work, so such a run leaves the
event loop and meets its limits on time.

Counting the ranges as working memory would have failed the read instead, and at home only at 256 MB, which is more than
a small cache can take in as a result's proof.

**Cost.** A result with that many ranges is ended by more writes than before.

**Test.** `LongKeysAndRowsTest`.
