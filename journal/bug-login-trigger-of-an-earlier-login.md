# A session got what a login trigger had set for an earlier login

**Found by** a tester of sessions.

**How it showed.** A login trigger took the tenant from a table. For up to 4 s after the row had changed, new sessions got the old tenant, and kept it.

**Cause.** A new session waited only for news of its role, and then took the settings of its login's last try.

**Fix.** Where there is such a trigger, each new connection gets a try that began after it came, at the site and at home. A query over HTTP gets one that is as recent as [its defaults have to be](bug-defaults-of-a-moment-ago.md).

**Cost.** Each login in such a database takes a backend, and two if it names its application. If the trigger sets something else each time, the login's idle connections are replaced each time too.

**Test.** `LoginStateTest.aLoginTriggerRunsAfterItsSessionHasCome`.
