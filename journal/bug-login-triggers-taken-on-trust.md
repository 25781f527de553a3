# Three guesses about login triggers were wrong

**Found by** the developers of [pinning at login](pinning-at-login.md) and of [Tidemark's own defaults](bug-own-settings-as-defaults.md), who listed them as limits. None had a test.

| How it showed | Cause | Fix |
|---|---|---|
| A session ended at its first statement, after its database's trigger had changed while home could not look. | It was judged by the last catalog, however old. | After a failed look, the new connection is asked whether a login trigger or any routine was written since that catalog's snapshot. If so, the trigger counts as unread. |
| A session had the setting of a later run of the trigger than its login's. | Home could not connect to the database, and the role could not read `pg_event_trigger`, which was taken for no trigger. | From PostgreSQL 17 on, that counts as an unread trigger. |
| A trigger set `tidemark.max_staleness` to 0, which was also the role's default, and a start-up option of 1 s won. | A trigger's settings are found by comparing with a reset. | Where a trigger may set the bound, its value counts as the trigger's, so the lower of the two holds. |

**Cost.** In the second case every session is pinned, trigger or not. In the third, a start-up option cannot raise the bound above the default, though a `SET` can.

In the mirrored database a failed look is as a rule only a slow moment, and a pin would end the role's open sessions. So there such a role's new connection is refused with `57P03` instead. `aLoginToTheMirroredDatabaseIsRefusedIfNobodyCanListItsTriggers` covers that.

**Tests.** In `LoginStateTest`, both cases of `whatATriggerSetsUnseenIsAsOfTheLoginIfHomeCouldOnceLookOrItsRoleMayNotListTriggers`, and `aTriggersBoundOnStalenessHoldsThoughItIsTheDefault`. All failed before.
