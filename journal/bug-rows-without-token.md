# Rows left with no token while home's role could not connect

It stood in the manual as a caveat, and a tester of faults showed it. One connection read 2 inside a transaction, and another with its token read 1.

**Cause.** A session's own connection is busy while its rows come, so their token is read on a connection of home's role. If that failed, the rows went as they were, because all reads
are passed through at such a time, and failing them would be an outage.

**Fix.** Home opens a second connection with the session's own login, and reads the position there. If that fails too, the session gets the error for a lost connection. Asking on
the session's connection after its group would have fixed a transaction's snapshot too early, and cannot serve a result that is larger than the window.

**Cost.** During that fault, each reply inside a transaction opens a connection, which the pool does not count.

**Test.** `PassedTokensTest.rowsHaveTheirTokenWhileHomesRoleCannotConnect`.
