# A null was missing from a range without ends

**Found by** a tester of what sites answer by themselves.

**How it showed.** `WHERE due <@ daterange(NULL, NULL)`, which is what an optional filter becomes, gave the rows with a null `due` in PostgreSQL 18 and not in a site. So did `NOT due <@` an empty range.

**Cause.** The operator gives null for a null, and so did the site. But since release 17 the planner replaces a test against a constant range by comparisons with its ends (`find_simplified_clause` in `rangetypes.c`). With no end that is the constant true, and for an empty range false, whatever the value.

**Fix.** A site that meets a null value beside such a range passes the query through. Copying the planner would not do: whether the range counts as a constant depends on the release, and on whether PostgreSQL chose a plan for these very parameters. A range with one end or two gives null under any plan, and stays in the site.

**Cost.** An optional filter that is left open takes a round trip if its column has a null.

**Test.** Three lines under "Ranges and paths" in `ProofTest.ordinaryColumnsAndFunctionsStayInTheSite`. One has the null from an outer join, and one the range from a parameter. All three differed on release 18.
