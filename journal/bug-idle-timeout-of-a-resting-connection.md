# `idle_session_timeout` ended a session that was never idle

**Found by** a tester of clients.

**How it showed.** A session whose reads the site answered got `08007` for a write, if that came just one timeout after its last.

**Cause.** The pool's connection kept the session's timeout while it rested, and PostgreSQL ended it just as it was lent again.

**Fix.** The pool sends such a connection a `Flush` as it comes back. PostgreSQL stops that clock at any message, and starts it only when it has answered one. The site keeps the timeout for its sessions, as before.
Setting the timeout to 0 instead would have shown in `current_setting`.

**Test.** `SharedPoolTest.aRestingConnectionOutlastsItsSessionsIdleTimeout`.
