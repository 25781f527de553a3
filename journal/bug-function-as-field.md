# A function that was called as a field was not followed

**Found by** a tester of the sites' queries. We found the built-in half while fixing it.

**How it showed.** `SELECT c.order_count AS order_count FROM customer c` kept its answer through writes to the table
that the function reads. `SELECT s.nextval FROM customer, unnest(ARRAY['ticket']) s` was kept too, if any of its tables
had a column named `nextval`.

**Cause.** PostgreSQL reads `x.f` as `f(x)` if `x` has no such column. `Mentions` left out a dotted name whose bare word
was anywhere in the text, taking it for a subquery's column. And a column of that name in any table, or a schema with
the qualifier's name, excused it from being a built-in function.

**Fix.** The users' routines of every dotted name are followed. A name that may be an unsteady built-in function of one
argument is accepted only if it is a stored column, and what stands before the dot cannot be a single value. The test
holds our pattern of those names against the server's `pg_proc`.

A later tester found that such a call takes the whole row without naming a column. `r.to_json` thus hid a `regclass`
column, and its answer outlived a renaming. A field that may be a user's function, or a built-in one that shows a row, now
counts as reading every column.

**Cost.** No answer is kept to a query that has a function in `FROM` and a dotted column named like such a function,
as `u.age` or `e.time` are. The same goes for `$1.age` in a function, and for a subquery's column of such a name. Our
first pattern had wide wildcards, and a tester of the fix found that it also caught `check_out` and `ts_created`.

**Test.** `LooseNamesTest`.
