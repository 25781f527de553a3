# A reset blanked a pinned session's `application_name`

**Found by** two testers of the clients.

**How it showed.** After `LISTEN` and `RESET ALL`, PostgreSQL had an empty name for the session, in place of the one that it had logged in with.

**Cause.** Sessions that differ only in that name share connections, so the name is set on top of the login. The site put it back after a reset, but only a session's next loan took it to PostgreSQL, and a pinned session has none.

**Fix.** Home is told the name, and puts it back itself as the transaction ends.

**Cost.** The note that opens a stream has changed.

**What is left.** For the rest of the transaction or message that has the reset, the name is empty. PostgreSQL resets it to what the connection logged in with, so a whole mend needs connections for each name, and some applications put a process id in it.

We tried that, by always keeping the name in the login, and the name was then right after a reset. But 120 sessions with different names, which took turns to pass two statements each through a pool of 50, used 240 server processes where they had used 1.
The median statement took 117 ms and not 92, at 80 ms from home on a busy machine. A new process for each statement is harm to PostgreSQL, so we took it back.

We did not build the half measure of setting the name again when PostgreSQL reports it empty. That report comes only after the whole message, and is the same for a client's own `SET application_name = ''`.

**Test.** `CarriedStateTest.aPinnedSessionIsResetToTheNameThatItLoggedInWith`. Most of what was left [has since been mended](bug-name-blank-until-the-commit.md).
