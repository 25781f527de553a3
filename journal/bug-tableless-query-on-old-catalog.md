# A query of no table ran on an old catalog

**Found by** a tester of the core.

**How it showed.** After `CREATE FUNCTION round(int)` or `REVOKE EXECUTE ON FUNCTION md5(text)`, a site answered
`SELECT round(7)` and `SELECT md5('a')` with the built-in function, despite the token, for as long as its log was stalled.

**Cause.** The proof that a name means the built-in routine rests on the catalog, but only a query that reads tables had
to show that its catalog was fresh.

**Fix.** Every query does, unless it only selects constants, as `SELECT 1` does.

**Cost.** `SELECT 1 + 1` waits for the log as a read does, and a site that is cut off no longer answers it.

**Test.** `LooseNamesTest.noAnswerToAQueryOfNoTableOutlivesAChangeWhileTheLogIsStalled`.
