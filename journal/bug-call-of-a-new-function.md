# A function that has just been made writes a stale value back (open)

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A function was made, a session read a row stale outside a transaction, and `SELECT put(id, stale + 1)` undid the commit, 4 times of 4. A function that was 1 s older lost nothing.

**Cause.** The site's catalog lists only users' routines, so it took a name that it lacked for one of PostgreSQL's own, which write to no table. A query that seemed harmless asked home for no proof that this catalog was still the current one.

**A fix that was undone.** After a read that may be stale, a query asked for that proof if it called a name that the site knew neither as a user's nor as PostgreSQL's. The call was then refused, as it should be. But the site does not know all of PostgreSQL's functions, so a plain read could get `40001` too. `ProofTest` showed that in four runs of four, on `random()` spelled with an escape. Our guess is that an ORM's own look at the catalog, just after its migration, could fail likewise.

**What to try next.** Give the site the names of all of PostgreSQL's functions, or have home refuse such a query only if it proves to write.

**Tests.** In `LostUpdatesTest`, `itHoldsOutsideATransactionForAFunctionOfWhichTheSiteHasNotHeard` and `andForOneThatHasJustBeenChangedToWrite` are expected to fail.
