# A function that had just been made or changed wrote a stale value back

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A function was made, a session read a row stale outside a transaction, and `SELECT put(id, stale + 1)` undid the commit, 4 times of 4. A function that was 1 s older lost nothing.

**Cause.** The site's catalog lists only users' routines, so it took a name that it lacked for one of PostgreSQL's own, which write to no table. A query that seemed harmless asked home for no proof that this catalog was still the current one.

**A fix that was undone.** After a read that may be stale, a query asked for that proof if it called a name that the site knew neither as a user's nor as PostgreSQL's. Any doubt of home's then refused it. But home also doubts what it merely cannot read, so a plain read could get `40001` too. `ProofTest` showed that in four runs of four, on `random()` spelled with an escape.

**Fix.** Such a query asks for the proof again, and so does any call of a user's function. If nothing else in its transaction seems to write, only a doubt that names written tables can refuse it.

**Cost.** Home takes one more look at its catalog for such a query, while the session has a read in doubt. Where home doubts all code, as beside a compiled operator that may write, the query takes another round trip.

**A second fix.** A new function still passed if its SQL was computed. A tester found that it also did if its table had an audit trigger with `EXECUTE`. Home names no tables for either, just as for the escaped name. So its doubt now also says whether the query calls a routine that may write and is newer than the site's catalog. That refuses the query too, at the cost of one byte in that message.

**Tests.** In `LostUpdatesTest`, `itHoldsOutsideATransactionForAFunctionOfWhichTheSiteHasNotHeard`, `andForOneThatHasJustBeenChangedToWrite` and `andForANewOneThatComputesItsWrite`.

**A third fix.** A tester of the second called such a function through a new view, and by an escaped name. Both undid a commit. The first had two causes: a query that called nothing asked for no proof, and home's doubt only counted calls. Now a query also asks if it reads from a view or from a name that the site lacks, or has an escaped name. Home counts what a relation's read sets off, and decodes escaped names to see whether they are of writers, new or old. It still treats them as any name for every other purpose, so `random()` with an escape is not refused.

We did not ask for the proof with every query that is passed through, since that would cost each a look at the catalog while its session has a read in doubt. Queries of views, of temporary tables and with a `WITH` now pay that, which we have not measured.

Its tests are `andForSuchAOneUnderAnEscapedName`, `evenIfTheSiteHasHeardOfIt` and `andForOneBehindANewView`. `butANewViewThatOnlyReadsCanBeRead` guards against refusing too much.

**Open.** By our reading, a query of a known table still asks for no proof, though a new policy or a view that has taken its name could call a writer. No test shows that.
