# A SET LOCAL ROLE that the site followed is replayed by name (open)

**Found by** a tester of the fix that [holds roles by their ids](bug-role-held-by-name.md).

**How it shows.** A transaction runs `SET LOCAL ROLE one` in the site. While it is open, `one` is renamed and another role of the same login takes its name. The next statement that is passed through has that other role's rights.

**Cause.** The site knows the id, and stops answering. But what it sends to bring PostgreSQL's transaction about is the text `SET LOCAL role = 'one'`.

**No fix has been tried.** A query that compares `current_user` with the id could follow that text, but any query fixes the transaction's snapshot and forbids a later `SET TRANSACTION ISOLATION LEVEL`. It is free where the site has already
answered a read, since `State.handOver` then sends a query anyway. Otherwise home could compare the id with its own reading of the roles before it runs the group.

**Test.** `TenantsTest.aLocalRoleKeepsItsRightsWhenItsTransactionLeavesTheSite`, which is expected to fail.
