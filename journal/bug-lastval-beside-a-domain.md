# A domain's default kept `lastval()` from being carried

**Found by** a tester of the latest fixes.

**How it showed.** With one unused domain whose default calls `nextval`, `lastval()` got `55000` after every change of connections, anywhere in that database.

**Cause.** Home [plants the value](bug-lastval-in-a-full-pool.md) only for a statement that advances no sequence. A domain's code counts for every statement, so each seemed to.

**Fix.** Where even an empty `SELECT` may advance a sequence, that is no reason not to plant. Planting is right for any statement, and only costs. I left the catalog's graph alone, since to tie a default to the tables that use its domain could miss a use.

**Cost.** In such a database, an insert that is sent together with `lastval()` just after a change of connections also costs a new connection.

**Test.** `CarriedStateTest.itOutlastsOneWhereAnyStatementMayDrawAnId`.
