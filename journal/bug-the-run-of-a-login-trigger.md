# A login trigger's run was not treated as a transaction of its session

**Found by** a tester of the promises, as four faults.

**A read with a token got the former tenant's rows.** The trigger took the tenant from a table. A query over HTTP shared a run of up to 2 s ago unless the catalog had changed, and in 9 of 10 moves it had the new row beside the old tenant.
Such a query now gets a run that began after it came. So does one whose token is in a comment or a `SET`, which even a role's defaults had ignored, and one whose role has just written through this site.
I thought of sharing a run that is known to cover the token. But each response raises the token, so a busy client would never find one. Going by the tables that the trigger reads would work, and I did not build it.

**A session missed the row that its trigger had inserted,** 20 times of 30. A try now ends with a token, which the session starts with. It does so even if the trigger only reads, or the session could see a tenant and not yet the row that gave it.
The tables that the trigger may write go into the role's shared token, since the recipes replace a connection's own token first thing.

**After `DISCARD ALL` the client was told the trigger's encoding and zone,** though PostgreSQL had undone both. The profile had the values that were reported at start-up. It now has those of a reset, and the state to which a site's reset returns has nothing of the trigger's.

**A trigger that began to refuse logins ended the open sessions.** Home tries each login every few seconds, and could not tell that refusal from a revoked right. The error's code does not tell, since a trigger may raise any. But PostgreSQL sends its key for
cancelling after all of its own checks and before the trigger runs. An error after the key now only bars new sessions, and the login's connections are kept. A statement that needs another connection meanwhile gets the trigger's error.

**Cost.** These are medians of 21, in ms, at a site 80 ms away, with a trigger that sets one value from a table. The machine was busy, and each figure is from one run.

| | Before | With the token | And with a seal hurried for it |
|---|---|---|---|
| Log in and read a row | 114 | 151 | 120 |
| A query over HTTP | 3 | 3 | 4 |
| The same with a token | 3 | 151 | 127 |

A database with no login trigger pays nothing: 94 before and 92 after, to log in and read.

**Tests.** In `LoginStateTest`: `aQueryOverHttpHasTheTenantThatItsTokenCovers`, `aSessionReadsWhatItsLoginTriggerHasWritten`, `aResetUndoesWhatALoginTriggerHasSet` and `aLoginTriggerThatBeginsToRefuseEndsNoSession`. All failed before.
