# A reset blanked a pinned session's `application_name`

**Found by** two testers of the clients.

**How it showed.** After `LISTEN` and `RESET ALL`, PostgreSQL had an empty name for the session, in place of the one that it had logged in with.

**Cause.** Sessions that differ only in that name share connections, so the name is set on top of the login. The site put it back after a reset, but only a session's next loan took it to PostgreSQL, and a pinned session has none.

**Fix.** Home is told the name, and puts it back itself as the transaction ends.

**Cost.** The note that opens a stream has changed.

**What is left.** For the rest of the transaction or message that has the reset, the name is empty. To mend that, each name would need connections of its own, and some applications put a process id in it.

**Test.** `CarriedStateTest.aPinnedSessionIsResetToTheNameThatItLoggedInWith`. `itHasThatNameForTheRestOfItsTransactionToo` is expected to fail.
