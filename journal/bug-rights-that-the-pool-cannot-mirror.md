# Two rights that a pooled session does not have as PostgreSQL gives them (open)

Both came of reading the code, and I showed both on the real system. Their tests in `CleanConnectionsTest` are expected to fail.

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

I built none. Revoke `EXECUTE` on a function to keep a role from it. The test is `aRoleRunsNoRoutineThatDeclaresATypeWhichItMayNotUse`.

## A role that may not call `current_setting`

It cannot log in, and gets `42501`. The pool reads a session's settings with that function, as the session's own role. `pg_settings` leaves out custom settings and the role, and spells values in other units. `SHOW` fails
for a name that is not set, and gives its value in the client's encoding. So it would take a second way to read and decode all state, for use after a refusal, and I did not build that.
The test is `aRoleThatMayNotCallCurrentSettingLogsIn`.
