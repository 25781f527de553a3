# A migration changed the type of a prepared statement's parameter

**Found by** a tester of standbys, with no standby.

**How it showed.** `WHERE s = $1` was prepared with no types, and `s` then became a `citext`. PostgreSQL kept `text` for the parameter and gave no row for `A`. A site gave the row with `a`.

**Cause.** A site and the pool parse a statement again, and declared its types only if the client had asked for them. PostgreSQL always keeps those that it first inferred.

**Fix.** A named statement that PostgreSQL has parsed keeps them from the description that the site already asks for. Once they differ from the catalog's, it is passed through with them declared.

**Cost.** Such a statement goes home until it is prepared again.

**A fix that was undone.** A statement also kept the types of its first plan in the site. A tester prepared one just after a direct `ALTER TYPE`, before the site had heard of it. It then kept the old types for good, even with a fresh token, and gave wrong rows, `22003` or `42883` in 6 of 6 tries. That is worse than the bug.

**The second fix.** The site notes the types of its first plan as a guess. `InferredTypes` waits for a proof of freshness that is newer than the statement, and fixes the types if that proof's catalog gives the same. A guess from a stale catalog is dropped, so the tester's case takes the new types, as PostgreSQL does.

A kept answer and a standby's rows come without types. So a named statement with undeclared parameters, which is parsed and run in one pipeline and not described, has its first run at home.

**Its cost.** That is one round trip for each such statement and session, as with `node-postgres`, if the site cannot plan it.

**Still open** for a migration between the Parse and that proof, and for a statement that is parsed after the first query of a standby's transaction, which could only fail. In the first case the site has seen a catalog from before the Parse and one from after it. The log has no mark of the Parse, so the migration may lie on either side.

| Option | Why not |
|---|---|
| Keep the old types | It is the fix that was undone. |
| Fail with `0A000` until the client prepares it again | `node-postgres` never does. A connection that prepared just after a migration would fail for good where PostgreSQL answers. |
| Fail once | The next run has the new types all the same, and the error is needless if the migration came first. |
| Have home parse every named statement | Each connection would wait for home once for each ordinary read. |

**Tests.** In `OutcomesTest`, `aPreparedStatementsParameterKeepsItsTypeThroughAMigration` and `theParameterOfAStatementWhoseAnswerWasKeptKeepsItsTypeThroughAMigration` were expected failures. The first now waits for a proof before it migrates, and `aStatementThatIsPreparedJustBeforeAMigrationKeepsTheOldType` is the expected failure for what is left. `aStatementThatIsPreparedBeforeTheSiteHearsOfAMigrationTakesTheNewType` has the tester's case, and `theParameterOfAStatementThatPostgresqlHasParsedKeepsItsTypeThroughAMigration` the first fix.
