# A new lone home node refuses caches that list three, and status does not say so (open)

**Found by** a tester of the fix that keeps caches from following a second database, with which it came.

**How it shows.** Two home machines are gone for good, and the third starts alone on an empty folder, in front of PostgreSQL. Caches whose `db` still names all three give `57P03`, while `status` at home says that nothing is wrong. Only home's log has the reason.

**Cause.** From home, that looks like a replacement which lacks its list, so the refusal is meant. But it is not among the problems that a node reports.

**No fix has been tried.** `OperatorSlipsTest.aLoneHomeSaysWhichCacheItRefuses` is expected to fail.
