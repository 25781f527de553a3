# A migration changed the type of a prepared statement's parameter

**Found by** a tester of standbys, with no standby.

**How it showed.** `WHERE s = $1` was prepared with no types, and `s` then became a `citext`. PostgreSQL kept `text` for the parameter and gave no row for `A`. A site gave the row with `a`.

**Cause.** A site and the pool parse a statement again, and declared its types only if the client had asked for them. PostgreSQL always keeps those that it first inferred.

**Fix.** A named statement keeps them from its first plan in the site, or from the description that the site already asks of PostgreSQL. Once they differ from the catalog's, it is passed through with them declared.

**Cost.** Such a statement goes home until it is prepared again. One that a site prepares within 2 s of the migration, with no token, can keep the old types, as it would have 2 s earlier.

**Still open** for a statement whose `Parse` is answered by a standby or from what the site has kept, and that is never described. A kept answer would have to carry its parameters' types. That has not been tried.

**Tests.** In `OutcomesTest`, `aPreparedStatementsParameterKeepsItsTypeThroughAMigration` and `soDoesThatOfOneWhichPostgresqlHasParsed`. `soDoesThatOfOneWhoseAnswerWasKept` is expected to fail.
