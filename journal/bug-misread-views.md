# Sites misread two kinds of view

**Found by** a tester of the core, on PostgreSQL 15 and 18, with no fault.

## JSON of a row in which two columns share a name

**How it showed.** For a view with `to_jsonb(x)` over `SELECT *` of a join, PostgreSQL gave `{"id": 700}` and a site `{"id": 1, "id_1": 700}`.

**Cause.** Sites run the text of `pg_get_viewdef`. That makes a subquery's names unique with a list of aliases, which the stored query does not have, and the site took its keys from that list.

**Fix.** The text cannot tell such a list from the author's own. So within a view or a policy, a site does not take the whole row of any relation that has one.

**Cost.** Such views are passed through, also when the list was the author's, or is the one that PostgreSQL always prints for a function in `FROM`.

## The modifier of a column that is computed from a domain

**How it showed.** Over a domain of `numeric(8,2)`, a view's `lag(price)` was described as plain `numeric` and its `nullif(price, 0)` as `numeric(8,2)`. PostgreSQL has them the other way round. No value differed.

**Cause.** A site refuses such a column in a client's query, since it has no source. In a view it got the view's source, and kept the modifier that the site had worked out.

**Fix.** A view is refused if it computes a column of such a domain's type, and either PostgreSQL says that the column is a domain or the site has found it that domain's modifier. So `price * 2` stays in the site.

**A regression.** We first refused any modifier, and a tester of the sites found that `(price * qty)::numeric(12,2)` had left the site. A cast to the domain's own modifier still does, as do `coalesce` and `UNION` of two such columns.
Sending PostgreSQL's modifier with each view would keep those too, but it changes the stored catalog, and we did not try it.

**Tests.** "Views whose text or types mislead" in `ProofTest`'s `corners.txt`. Five of its views differed before the fixes.
