# What a login trigger had set unseen passed to other sessions

**Found by** me, as I looked for what else such a trigger leaves [besides an id](bug-the-id-of-a-login-trigger.md).

**How it showed.** A trigger took the names and values of settings from a table. After the row had changed, new sessions still read the old value. After its `setseed`, sessions drew from one sequence of numbers.

**Cause.** The pool asked a new connection for what PostgreSQL can list, and never judged the trigger's code.

**Fix.** It now judges that as it does any other trigger's. Code that cannot be read keeps the connection from other sessions, and state that cannot be shown pins the first one for good.

**Cost.** With such a trigger, each session that passes anything through takes a connection of its own. That goes for all roles, since the graph does not know which branch the trigger took.

A tester's fifth session on a pool of 4 so got `53000` for every write. A `SET` of a computed name does that too.

**Still open.** Such a setting is as of the session's first statement that is passed through, since only then does it get its connection. To keep the connection of its login's try instead would take a way to hand that to the pool, which I did not attempt.
`whatItSetsUnseenIsAsOfTheLogin` is expected to fail.

**Tests.** `LoginStateTest.whatItSetsUnseenPassesToNoOtherSession` and `aSeedThatItSetsPinsTheSession`.
