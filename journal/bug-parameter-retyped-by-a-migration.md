# A migration changed the type of a prepared statement's parameter

**Found by** a tester of standbys, with no standby.

**How it showed.** `WHERE s = $1` was prepared with no types, and `s` then became a `citext`. PostgreSQL kept `text` for the parameter and gave no row for `A`. A site gave the row with `a`.

**Cause.** A site and the pool parse a statement again, and declared its types only if the client had asked for them. PostgreSQL always keeps those that it first inferred.

**Fix.** A named statement that PostgreSQL has parsed keeps them from the description that the site already asks for. Once they differ from the catalog's, it is passed through with them declared.

**Cost.** Such a statement goes home until it is prepared again.

**A fix that was undone.** A statement also kept the types of its first plan in the site. A tester prepared one just after a direct `ALTER TYPE`, before the site had heard of it. It then kept the old types for good, even with a fresh token, and gave wrong rows, `22003` or `42883` in 6 of 6 tries. That is worse than the bug.

**Still open** for a statement that is first answered in the site, and that is never described. Its types would have to come from a catalog that is later proved to have been current.

**Tests.** In `OutcomesTest`, `soDoesThatOfOneWhichPostgresqlHasParsed`. `aPreparedStatementsParameterKeepsItsTypeThroughAMigration` and `soDoesThatOfOneWhoseAnswerWasKept` are expected to fail.
