# After DROP COLUMN, deleted rows came back

**Found by** a tester of the mirror.

**How it showed.** A table had an index on `(customer, archived)`, and `archived` had been added with a default. After that column was dropped, a search by `customer` gave deleted rows,
and gave updated ones twice, until home had built the index on `(customer)`.

**Cause.** An index that PostgreSQL no longer has stands in for one with the same first column while that is built. But a dropped column forgets the value that older rows have in it.
Their entries lay under `false`, and were then sought under null, so they were never deleted.

**Fix.** An index with a hidden column never stands in. That covers a column that is hidden for its type too.

**Cost.** Such searches have no index at the sites for the time of that build.

**Test.** `WrongRowsTest.anIndexGoesWithAnyOfItsColumns`, which failed before.
