# One archived table took every table out of the sites

**Found by** a tester of the operator's tools.

**How it showed.** A superuser moved a table to a new schema, and later dropped its key. Every other table was then passed
through for good.

**Cause.** It was our own regression. Home's role has no `USAGE` on a new schema, so it could not name the table to unpublish
it. It took that failure for a lock that would pass, and stopped publishing updates altogether, so that PostgreSQL would not
refuse the table's updates. Nothing ever ended that.

**Fix.** If a published table has lost its key in such a schema, home drops the publication and makes it again in one
transaction, and then publishes the tables that it can. `ALTER PUBLICATION ... SET TABLE` with all the others would spare them
a comparison. But it locks them all at once, fails if one is another owner's, and has no form for an empty list.

**Cost.** Every table is compared once. One that only a superuser's `postgres setup` could publish needs that again.

**Test.** `HousekeepingTest.aTableThatLosesItsKeyWhereHomeCannotNameItCostsNoOther`, which waited in vain before.
