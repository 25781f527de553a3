# A column named `update` got `25006` on every retry

**Found by** a tester of sites with a standby.

**How it showed.** In a transaction on the standby, `SELECT p.update FROM permission p` was refused as a write.

**Cause.** The site's test for a write errs wide, and the route made up PostgreSQL's error from it.

**Fix.** It does so only for a statement that begins with a write's verb. Any other gets `40001`, and its retry goes home.

**Cost.** `SELECT ... FOR UPDATE` in such a transaction gets `40001` once before its `25006`.

**Test.** `StandbyTest.aColumnNamedLikeAWriteIsReadAtTheRetry`.
