# Running the users' functions in a site

## The problem

A policy that read `current_setting('app.tenant')` ran in a site. The same policy written as `tenant = current_tenant()`,
as most are, got only kept answers: a trip for each new value, and again after any write to the table.

## Options

| Option | Against it |
|---|---|
| Put the body's text in the place of the call | Names in it would see the caller's tables, and it would run with a view's owner's rights. |
| Plan the function by itself, and call that plan | A condition such as `may_read(tenant)` could use no index, and a result would have to record the ranges of two plans. |
| Bind the body in a scope that sees only the parameters | Chosen. |

## What had to be got right

PostgreSQL has two roles at each point. Tables are read as a view's owner, but a function in that view is called, and reads its own
tables, as the current user, which `SECURITY DEFINER` changes. `Frame` holds both, and the search path.

- A body in quotes is resolved at each call, under the caller's path. One written with `RETURN` was resolved when it was made, and is printed as a view is.
- A definer with no path of its own reads the session's, with its own `$user` and its own rights to schemas. A site knows
  the path only as the viewer sees it, so there a bare name must exist in just one schema.
- PostgreSQL computes every argument unless it inlines the function, so a site computes them all. It may also inline it and
  fold the body, so `1 / zero(id)` fails with no rows at all, and `same(name)` is described with the column's length. Both go by [`Folding`](proving-a-read.md#what-postgresql-works-out-as-it-plans).
- A function that is falsely `IMMUTABLE` is frozen in PostgreSQL's prepared plans, so it is passed through.
- A body that gives several rows gives the first of PostgreSQL's plan. As a scalar subquery it fails in the site, and so is passed through.
- A plan is kept through a migration unless its words name something that changed. A function's body is now followed as a
  view's is, and so are its owner's rights.

## Settings that are missing

Many policies have a way out, as in `current_setting('app.admin', true) = 'on' OR ...`, and most sessions never set that one. A
site could not tell a setting that is missing from one that it had not heard of, so all those reads left. A login's profile already asked for
every custom name in the catalog's code, and now also lists those that had no value. A site believes that only while the session holds no connection
and has run nothing unread. The same list shows that a reset leaves the empty string.

## Computed settings

`set_config` ran in a site only with literals or parameters, planned without the catalog. Some servers pass a request's
role and tenant as arrays or as JSON. Those queries now take the same proof as any read, in the one form that fixes how
often and in what order the calls happen. Their values must be of types that no setting affects, since an earlier row may
have changed `TimeZone`.

## Tests

`OrdinarySqlTest` draws queries, writes and migrations from one file of forms: bodies in three spellings, owners, paths,
revoked rights, overloads and a moved extension. It found no difference in 8,000 queries. Fifty odd calls written against the finished code found two:
PL/pgSQL's own `found` hides a parameter of that name, and `current_setting(DISTINCT ...)` was answered where PostgreSQL fails.

At its usual length it missed a planted fault, in which plans outlived changes to their functions' tables. Most of its migrations alter
a function, which ends all plans anyway. `ProofTest` now has those steps.
