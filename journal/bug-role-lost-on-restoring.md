# A session lost its role when its settings were restored

A tester of rights gave a superuser a weak role by `ALTER ROLE ... SET role`. The session ran `SET SESSION AUTHORIZATION`,
and took the weak role again. Once another session had used the connection, its statements ran without that role.

The pool left out `role`, as equal to the login's default. But restoring `session_authorization` sets the role to none. The
role is now kept whenever the session's user is not the login's. That costs nothing.

`CleanConnectionsTest.aRoleOutlastsTheRestoringOfAnotherUser` shows it.
