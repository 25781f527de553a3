# A migration changes the type of a prepared statement's parameter (open)

**Found by** a tester of standbys, with no standby.

**How it showed.** `WHERE s = $1` was prepared with no types, and `s` then became a `citext`. PostgreSQL kept `text` for the parameter and gave no row for `A`. A site gave the row with `a`.

**Cause.** From reading: a site and the pool both parse the client's message again, and it declares no types. PostgreSQL keeps those that it first inferred.

**Fix.** None has been tried. The statement would have to keep its first types and declare them in each later parse. Home would have to report them for one that it parses first, and a site's must come from a catalog that was current then.

**Test.** `OutcomesTest.aPreparedStatementsParameterKeepsItsTypeThroughAMigration` is expected to fail.
