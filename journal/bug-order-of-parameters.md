# A parameter that was used twice got another type than in PostgreSQL

**Symptom.** In `WITH a AS (SELECT ... WHERE name = $1) SELECT ... WHERE email = $1`, with `email` of type `citext`, PostgreSQL makes `$1` text and
lets case count. A site made it `citext`. Likewise `id / $1` was a division of integers in a site, and of numerics in PostgreSQL.

**Cause.** A parameter without a declared type takes one from its first use, and sites bind some parts in another order. Plain comparisons of the executor's own types were already
checked against each other, but arithmetic, casts and `citext` were not. A script put two conflicting uses into 185 pairs of places. The orders differ for a query of `WITH`, a window's keys,
an aggregate's `ORDER BY`, the left side of `IN (SELECT ...)`, and a comparison of rows.

| Option | Outcome |
|---|---|
| Bind in PostgreSQL's order | Not built. A query of `WITH` is bound at each use, and a window with its call. |
| Demand that all uses agree | Not built. It would pass through the common `a = $1 OR $1 IS NULL`. |
| Demand it only of a use that follows one out of turn | Chosen, in `ParameterOrder`. |

The built-in database has nowhere to pass a query, so it keeps its own order.

**Test.** `ProofTest` has a line for each of those places.
