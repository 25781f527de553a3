# A function that had just been made wrote a stale value back

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A function was made, a session read a row stale outside a transaction, and `SELECT put(id, stale + 1)` undid the commit, 4 times of 4. A function that was 1 s older lost nothing.

**Cause.** The site's catalog lists only users' routines, so it took a name that it lacked for one of PostgreSQL's own, which write to no table. A query that seemed harmless asked home for no proof that this catalog was still the current one.

**Fix.** After a read that may be stale, a query asks for that proof if it calls a name that the site knows neither as a user's nor as PostgreSQL's.

**Cost.** The site does not know all of PostgreSQL's functions. A read that calls one of the others can now get `40001`, if its connection holds a stale read and a migration has yet to reach the site.

**Open.** A function that only read, and has just been replaced by one that writes, still passes. Asking for the proof at every call of a user's function should close that. We did not build it, since every such read could then fail beside a migration.

**Test.** `LostUpdatesTest.itHoldsOutsideATransactionForAFunctionOfWhichTheSiteHasNotHeard`, which was expected to fail before. `andForOneThatHasJustBeenChangedToWrite` shows what is open.
