# A WITH query hid the system view that it read

**Found by** a tester of the sites' queries, and a tester of rights.

**How it showed.** `WITH pg_locks AS (SELECT ... FROM pg_locks) ...` had its answer kept for good. So had
`FROM (...) loop, pg_description`.

**Cause.** `Mentions` dropped every relation that shared a name with a `WITH` query, whatever that query's scope. And
only a name that it took to be in `FROM` was checked against the catalog's relations, though an alias such as `loop` or
`values` makes it lose track of that clause.

**Fix.** A `WITH` query hides a name from the end of its own body, or from its start if it is recursive, up to the end of
its brackets or statement. A name that starts with `pg_`, or is in `information_schema`, now counts wherever it stands,
unless it is a column of the query's tables or a type.

**Cost.** No answer is kept to a query with an alias that starts with `pg_`, or to a recursive `WITH` list in which one
query reads a later one.

**Test.** `LooseNamesTest.postgresRunsItEachTime`, and `whatCanBeFollowedIsStillKept` for the other side.
