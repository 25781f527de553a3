# Proving that a site answers as PostgreSQL would

## The problem

The executor was written for our own store: one schema, collation `C`, no roles. In front of PostgreSQL
the same text can mean something else for each role, search path, setting and column type, and a
different answer is worse than any number of trips home.

## The design

There is no second planner and no list of safe queries. The one planner runs with PostgreSQL's catalog,
and **any exception means "pass it through"**, at planning or while the plan runs. So a site never has to
word an error as PostgreSQL does, and its refusals double as the reasons in `tidemark.queries`.

| part | settles |
|---|---|
| `Lookup` | Names and grants. It puts a query in the place of a view, or of a table with policies. |
| `Collating` | The order and case of text: see [collations](collations.md). |
| `Vetting` | Each bound expression: carried types, enums, and how a column is described. |
| `Proof` | The search path, users' routines that could take over a name, and the settings. |

Grants, views and policies travel in the catalog, which travels in the log. A result names the catalog that
it was made under, and is used only if that is the verdict's. A `REVOKE` is thus as fresh as a write,
with no further mechanism.

A plan is keyed by the least of the session that it used: the schemas in which it found a name, and the
role only if a policy or `current_user` came into it. Roles with the same grants share results. A setting
that a policy reads becomes a hidden parameter, so tenants share a plan and never a result.

Users' routines are checked by the statement's words rather than at each call in the planner, so that a
construct added later cannot be overlooked.

A sum of doubles depends on the order of the rows, and so on PostgreSQL's plan. Refusing all of them sent
through sums of whole numbers too. Now the sum watches its terms, and gives up only once a partial sum
could be rounded.

## The time

`WHERE expires > now()` is how sessions and tokens are checked, so it matters more than its share of
queries. The built-in store gives it the site's estimate of home's clock. That would not do here: after
`SET expires = now()`, an estimate that is a millisecond slow finds the session still valid, and home's
clock is not PostgreSQL's anyway. An estimate from the pool's replies fails in the same way for a write
that a session has only seen, or has a token for.

So the time travels in the log (`Clock`), and a query takes that of the node's last seal, once the log has
reached its token. The heartbeat's commit time is not quite enough, since a commit can begin after the
heartbeat has read the clock and still come before it. A seal takes the latest of them all. An idle log
gets five such records a second rather than one for each seal, as home keeps hours of it.

Inside a `BEGIN` such a query is passed through. If the transaction went on in PostgreSQL, its `now()`
would change midway.

## Finding the holes

`ProofTest` is a script of the traps that we thought of. It passed, and I took that to mean more than it
did. `MixedTypesTest` puts columns of every type into every construct without regard to whether they fit,
and compares whatever Tidemark agrees to answer. Expressions that pass become parts of later ones. Its
first two runs tried 480,000 queries, of which Tidemark answered 127,985, and found:

| kind | example |
|---|---|
| A wrong value | `'2020-01-02 23:00' BETWEEN day AND at`: the literal was lifted into one parameter, which kept the type of its first comparison. The built-in store had this fault too. |
| A wrong value | `char(n)` lost its padding as `bytea`, and a default of `lag` did. |
| An answer where PostgreSQL fails | Columns of two collations met in `IN`, `USING`, `INTERSECT` or `nullif`. Only `=` and `LIKE` had been checked. Now any query that reads two is refused. |
| An answer where PostgreSQL fails | `'{}' ? 'a'` is ambiguous once `hstore` is installed. |
| An answer where PostgreSQL fails | Found once half the queries were prepared: `$1 IS NULL` and `concat($1)` give the parameter no type. A lifted string looks the same to the planner, so the verdict says whether it may be prepared. |
| A wrong description | `USING` over different lengths, `greatest` of collated text, `text \|\| varchar[]`. |

Of 1,758 queries from PostgreSQL's regression tests that a site ran, 15 differed. Twelve leave the order of
their rows open. Two had `'+infinity'`, which version 15 refuses, and are now passed through there. One has
`1/0` in a branch that no row takes, on which PostgreSQL fails as it plans: see below.

A fault outside the proof was worse than any of these. When large results began to come from home in
pages, this path sent the first page as the whole. The independent check found it. Such a result is now
passed through, since a later page can fail when it is too late to do that.

## What PostgreSQL works out as it plans

PostgreSQL simplifies a query before it reads a row. That shows in two ways: it fails on `1/0` in a branch
that no row takes, and it describes a portal after planning, so `coalesce(NULL, n)` gains the length of
`n`. At first both were only noted in the manual, and `MixedTypesTest` looked away from them.

A site now computes every plain constant at the start of a run. That is not all of it, since the planner
also makes constants: of `coalesce(0, id)`, of `false AND x`, of `id + NULL`, and of a subquery's column.
A copy of its folding would have to be exact for each version. `Folding` only asks what an expression
*may* be reduced to, and refuses a query that computes on such a thing, or chooses by it among values with
a length.

The trap is that any parameter may be null, and literals are parameters to us. By that alone,
`coalesce(name, '')` and `round(coalesce(price * 2, 0))` would be refused. So the question is asked twice,
with and without null constants. If only the first finds a danger, the plan gets a guard (`NotNull`), and
just the calls with a null are passed through.

`($1, 1) IN ((a, 1), (b, 1))` is another matter. PostgreSQL copies the untyped parameter into each
comparison, and fails if they give it different types. Rows are spelled out before our planner sees them,
so any prepared query is passed through whose untyped parameter is compared with two types.

## Audits

`--audit` lets users compare on their own queries. The hard part is to tell a difference from a write in
between. The first version asked the site again and took the very same cached object as proof that nothing
had changed. Its test, which replaces a built-in function, never saw a difference reported; and it was
unsound besides, as a seal hides a change that is undone. It now asks the log whether the query's tables
were touched at all, as [kept answers](kept-answers.md) do. On a table that is always being written to, a
difference therefore stays `undecided`.
