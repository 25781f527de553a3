# A new session whose token had expired met a policy from before its login

**Found by** the developer of [the pool's fix](bug-pool-kept-an-edited-policy.md), who left it with a test.

**How it showed.** A superuser edited `pg_policy`. A session then logged in with a token that an older one had used, and the token expired. Its next read gave a row that PostgreSQL hid.

**Cause.** `DISABLE TRIGGER` looks like such an edit, so the pool spares the connections that open sessions could not get again. It lent those to any session of the login, as it could not tell the older sessions from the newer.

**Fix.** A site tells home how old a session is. A spared connection goes only to its last session, or to one that had logged in before the look that preceded the edit. That holds on every home node, and for the connections that are spared for a role's old defaults too. Time on the way makes a session seem younger, which is the safe side.

| Option | Why not |
|---|---|
| Close the spared connections at the next login | Only one home node sees that login, and all older sessions would end. |
| Lend each only to its last session | A `DISABLE TRIGGER` would end most sessions whose tokens have expired. |

**Cost.** The note that opens a stream has one more field. A newer session with no good token ends with `28000`, as it does when the pool has no connection of its role. So can one that logged in just before the edit.

**Tests.** `ManagedServiceTest.aSessionThatIsNewerThanAHandEditNeverMeetsTheOldPolicy` was the expected failure. It now expects `28000`, and the new policy after a login. `PoolTest.withoutATokenOnlyASessionThatIsOlderThanAHandEditGetsAnOlderConnection` has both sides.
