# SQL's `CLOSE` did not find a portal whose rows a site had all sent

**Found by** [generated transactions](bug-portals-that-were-handed-over.md).

**How it showed.** `CLOSE` of such a portal got `34000`, and failed its transaction.

**Cause.** Only a half-fetched portal is handed to PostgreSQL.

**Fix.** Before a simple query that is a lone `CLOSE` of it, the site binds an empty portal of that name, and forgets its own.

**Cost.** None that we know of.

**What is left.** `FETCH` needs the portal's columns, and `MOVE` or `FETCH ABSOLUTE` its number of rows. The site keeps neither for every portal, and an empty stand-in would turn an error into a wrong answer.

**Tests.** `FetchedInPartsTest.sqlCanCloseAPortalWhoseRowsAllCameAtOnce` was an expected failure. `sqlCanMoveInAPortalWhoseRowsAllCameAtOnce` is one.
