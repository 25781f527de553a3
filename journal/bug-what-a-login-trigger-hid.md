# What a login trigger had set unseen passed to other sessions

**Found by** me, as I looked for what else such a trigger leaves [besides an id](bug-the-id-of-a-login-trigger.md).

**How it showed.** A trigger took the names and values of settings from a table. After the row had changed, new sessions still read the old value. After its `setseed`, sessions drew from one sequence of numbers.

**Cause.** The pool asked a new connection for what PostgreSQL can list, and never judged the trigger's code.

**Fix.** It now judges that as it does any other trigger's. Code that cannot be read keeps the connection from other sessions, and state that cannot be shown pins the first one for good.

**Cost.** With such a trigger, each session that passes anything through takes a connection of its own. That goes for all roles, since the graph does not know which branch the trigger took.

A tester's fifth session on a pool of 4 so got `53000` for every write. A `SET` of a computed name does that too.

That left such a setting as of the session's first statement that is passed through, since only then did it get its connection. It now [takes one as it logs in](pinning-at-login.md).

**Tests.** `LoginStateTest.whatItSetsUnseenPassesToNoOtherSession` and `aSeedThatItSetsPinsTheSession`.
