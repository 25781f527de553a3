# The text of a view or a policy was not checked for routines

**Found by** a tester of the sites' queries, and a tester of rights.

**How it showed.** After `REVOKE EXECUTE ON FUNCTION upper(text) FROM PUBLIC`, a view that calls it still gave rows in a
site. A view with `JOIN ... USING`, made while a user's `=` was on the search path, was run with the built-in one.

**Cause.** `Proof` looked for withdrawn and overloaded routines in the client's words only.

**Fix.** It looks in the text of each view and policy that the plan takes in. PostgreSQL prints those with the schema
of every routine that is not its own, but it cannot do so for an operator that a keyword stands for, as in `USING`,
`NULLIF` or `IS DISTINCT FROM`. So a comparison operator of the users', in any schema, keeps a view or a policy with such a
keyword from being run in a site. `SIMILAR TO` now counts as using `~`.

**Cost.** In a database with such an operator on types that sites compute on, queries of those views and
policies are left to kept answers, whatever their search path. Asking `pg_depend` would be more exact, but needs a new
field in the catalog. We first refused all views and policies in such a database, which `ProofTest` showed to be too wide.

**Test.** `ProofTest`, with the views `loud` and `paired` and the table `policed`.
