# A SET LOCAL ROLE that the site followed was replayed by name

**Found by** a tester of the fix that [holds roles by their ids](bug-role-held-by-name.md).

**How it showed.** A transaction ran `SET LOCAL ROLE one` in the site. While it was open, `one` was renamed and another role of the same login took its name. The next statement that was passed through had that other role's rights.

**Cause.** The site knew the id, and stopped answering. But PostgreSQL takes a role only by name, and what the site sent to bring the transaction about was the text `SET LOCAL role = 'one'`.

**Fix.** `RolesTaken` notes the name and the id of each role that the transaction takes, also those that a savepoint could bring back. The hand-over then has a query that fails unless each name still has its id.
The client gets `08006`, as it already did when the role had been dropped, and its transaction has failed.

Any query fixes the transaction's snapshot, forbids a later `SET TRANSACTION ISOLATION LEVEL`, and comes ahead of a `LOCK` that was meant to precede the snapshot. So the check follows the `SET` only if the transaction
has queried or is about to. Otherwise it runs just before it, in a transaction of its own within the same message. Only a swap of names that commits between those two statements could pass.

| Other way | Against it |
|---|---|
| Pass every `SET LOCAL ROLE` through | An application that takes a role for each request would have no read answered in the site. |
| Have home compare with its watch on roles | That is up to 400 ms behind. |
| Check in front of the first statement that takes a snapshot | That may be in the middle of a client's text, and `LOCK` and `NOTIFY` would run unchecked. |

**Cost.** One small query in the hand-over of such a transaction, with no further round trip.

**Tests.** `TenantsTest.aLocalRoleKeepsItsRightsWhenItsTransactionLeavesTheSite`, whose four forms all got the other role's row before, and `aLocalRoleLeavesTheIsolationLevelOpen`.
