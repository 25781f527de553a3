# A domain's default kept `lastval()` from being carried

**Found by** a tester of the latest fixes.

**How it showed.** With one unused domain whose default calls `nextval`, `lastval()` got `55000` after every change of connections, anywhere in that database.

**Cause.** Home [plants the value](bug-lastval-in-a-full-pool.md) only for a statement that advances no sequence. A domain's code counts for every statement, so each seemed to.

**Fix.** A statement that writes no table is now judged by what it names alone. I left the rest of the catalog's graph as it was, since to tie a default to the tables that use its domain could miss a use.

I first planted for every statement in such a database, taking the cost to be a connection. A tester showed that an insert sent together with `lastval()` then lost that connection, and with it its `currval()`.

**Test.** `CarriedStateTest.lastvalOutlastsAFullPoolWhereAnyStatementMayDrawAnId`.
