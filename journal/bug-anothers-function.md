# Another session's new function ended a session, or failed its commit

**How it showed.** Sequelize makes and drops a function in `pg_temp` for each `findOrCreate`. Any transaction beside that counted as having run code that home could not read. Its session could later end with `57P01`,
and after a stale read its commit got `40001`. It also lost its imprints, and its reads in the site.

**Cause.** The tripwire says only that some function has changed. One that came and went between two looks is in no graph, and anyone may have run it.

**Fix.** Home now asks which it was. A routine depends on its schema, so a lasting one that came and went, or was replaced, leaves a dead entry in `pg_depend`'s index, outside the temporary schemas.
If there is none, and every known routine is as it was, then only temporary ones have changed or new ones have come. Those bear only on a transaction that names them, or that could have made them.

| Where to look for the dead entries | Why or why not |
|---|---|
| `pg_proc`'s index of names, less the temporary schemas' share | Two scans see different moments, and a temporary entry could cancel a lasting one. Not built. |
| That index, or `pg_depend`'s, for each lasting schema | It misses a schema that came and went too. Not built. |
| **`pg_depend`'s, in the gaps between the temporary schemas** | A table that was just dropped also counts, which errs on the safe side. |

**What is left.** A migration that replaces or drops a routine is treated as before, and so is the session that makes a temporary one.
We tried suspecting only a transaction that may have called such a routine (`mayMissCallsOf`). `CarriedStateTest.aFunctionThatASessionNeverRanDoesNotEndIt` still failed. A routine that has gone leaves no name, so any call may have been of it, and a trigger or a view that came and went needs no call at all. We took it back.

**Tests.** `CarriedStateTest.anotherSessionsTemporaryFunctionEndsNoSession` and `LostUpdatesTest.aHarmlessCallIsLeftAloneThoughAnotherSessionMakesAFunction` were known to fail. `CatalogGraphTest` has the changes that must still count.
