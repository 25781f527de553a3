# The pool kept a check that had been edited by hand

**Found by** the developer of [the fix for policies](bug-pool-kept-an-edited-policy.md), who left it with a test.

**How it showed.** After a superuser's `UPDATE` of `pg_constraint`, a new session's insert was judged by the old check.

**Cause.** That fix looks for a row that was written without its rows of `pg_depend`. `VALIDATE CONSTRAINT` and `ATTACH PARTITION` do that to a check too, so checks were left out.

**Fix.** No command gives a check another expression under the same id. `HandEdits` remembers a hash of each expression, and one that differs is an edit.

**Cost.** Each look at the roles also scans `pg_constraint`, and reads the expressions if a definition has changed. We did not measure that.

**Still open** for a check that is inserted or deleted by hand, for partitions, and for other databases. A partition's bound changes under the same id by ordinary commands. Watching another database would take a connection to it for each look.

**Test.** `AlteredBuiltInsTest.anEditedCheckIsObeyedByANewSessionsWrite` was the expected failure. `anEditedBoundOfAPartitionIsObeyedByANewSessionsWrite` is the one for what is left.
