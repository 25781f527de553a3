# Two rights that a pooled session did not have as PostgreSQL gives them

Both came of reading the code, and I showed both on the real system. Their tests are in `CleanConnectionsTest`.

## A routine that another role has compiled

A PL/pgSQL function declares a variable of a type in a schema that `staff` may use and `visitor` may not. On a new backend, `visitor` gets `42501` as the function is compiled. If a session of the same login has run it as `staff`
on that connection, it runs. PostgreSQL does the same within one session, even after `DISCARD ALL`. Each statement in the function is checked anew: when I had it read that schema's table, `visitor` still got `42501`.

Nothing makes a backend forget a compiled routine, and a session can take a role in the middle of a transaction, when it can no longer be given another connection. So the one sure fix is to give such a connection to no other session.
I worked out three tests for when to do that:

| Make it private if | Against it |
|---|---|
| The routine declares any type of the user's | Every application with such a routine, and more sessions than connections, would pay for a new backend at most loans. |
| The type's schema is not open to all, and the login may take another role | That is nearly every application that takes a role for each request, which [must not cost a backend](bug-plans-of-another-role.md). |
| Some role may call the routine and not use the schema | It takes a check for each routine, schema and role whenever any of them changes, and still holds for most such applications. |

The third was built later, as `TypeRights`. The graph notes the schema or the name by which each routine declares a type. After a transaction that may have run such a routine, the pool asks whether a role of the login, or the owner of a
`SECURITY DEFINER` routine, could run it and not use that schema. If so, the connection is private. It asks once for each connection and routine, since a later change of the catalog or of the roles keeps the connection from others anyway.

At first `pg_database_owner` counted too. Every owner of a database is its member, so ordinary applications lost their sharing, and an older test caught that. It is left out now. It only stands for the owner in grants,
and an owner who takes it as a role gains nothing that was not the owner's own.

**Cost.** One query for each connection and routine. Where the answer is yes, an application with more sessions than connections pays for a new backend at most loans that run the routine. Revoking `EXECUTE` from that role avoids it.
A tester of sessions showed that this includes logins that never take a role: a member of `pg_monitor`, a superuser, or any login if the owner of a `SECURITY DEFINER` routine lacks the schema. With 24 sessions on a pool of 6, 237 calls
took 237 backends, against 2,759 on 6. With 150 sessions on 50, it was 3,097 calls against 5,400. We keep that cost, since leaving those roles out would let them run such a routine again.

The tests are `aRoleRunsNoRoutineThatDeclaresATypeWhichItMayNotUse`, `aRoutineThatNoSuchRoleCanRunCostsNoBackend` and `aRoutineOfAnOwnerWhoHasNoOtherRoleCostsNoBackend`.

## A role that may not call `current_setting`

It cannot log in, and gets `42501`. The pool reads a session's settings with that function, as the session's own role. `pg_settings` leaves out custom settings and the role, and spells values in other units. `SHOW` fails
for a name that is not set, and gives its value in the client's encoding. So it would take a second way to read and decode all state, for use after a refusal, and I did not build that.

A later attempt sought something to put in that function's place within the same queries. On PostgreSQL 18, as such a role, each failed:

| Tried | Result |
|---|---|
| `query_to_xml('SHOW ...')` | `SHOW is not allowed in a non-volatile function` |
| `pg_show_all_settings()` | It has neither custom settings nor the role. |
| `SHOW` under `DECLARE`, `PREPARE` or `COPY` | A syntax error |

A bare `SHOW` does work. That second way is still not built: it would be new code on the path that keeps tenants apart, to spare a rare and plain refusal. The site's own checks of tokens call the function too.
The test is `aRoleThatMayNotCallCurrentSettingLogsIn`.
