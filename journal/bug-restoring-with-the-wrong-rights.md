# The pool's own statements ran with a tenant's rights

**Found by** a tester of clients, with no fault.

| How it showed | Cause | Fix | Test in `CleanConnectionsTest` |
|---|---|---|---|
| A login that starts in another role ran `SET ROLE NONE; SET session_replication_role = replica`. The next session got `42501`. | A setting may move if the login may set it. But it was set, and reset, after `RESET ROLE`, which gives such a login its other role. | The settings are changed between `SET ROLE NONE` and `RESET ROLE`. | `aSettingThatOnlyTheLoginMaySetMovesThoughItStartsInAnotherRole` |
| Where tenants may not read `pg_roles`, every `SET ROLE` failed, and a transaction with one got `08007`. | The role's id was read from that view, as that role. | It comes of a cast to `regrole`, which needs no right. | `aRoleThatMayNotListRolesCanBeTaken` |

The pool still reads a session's state as the session's role, since changing the role would hide what it has come to read. So each role needs `pg_settings` and `current_setting`, as PostgreSQL grants them by default.
