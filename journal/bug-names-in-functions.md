# A function named as its table let rows past a policy

**Symptom.** A policy called `org(id int) RETURN EXISTS (SELECT 1 FROM org WHERE org.id = $1 AND open)`. A site showed the rows of
closed organisations too. With the function called `org_ok`, it was right.

**Cause.** A body without quotes is stored as a tree, and sites get PostgreSQL's print of it. That writes a parameter as
`function.name` and gives no table another alias to make room, so the condition came as `org.id = org.id`. We had taken it that printed text
always means what its tree does.

**Fix.** A name that fits a parameter is refused if a table in sight also answers to it. That covers a sibling too: for a bare `m`, PostgreSQL prefers the whole row of
a table `m` to a parameter `m`. Telling the two apart would have needed the tree.

The same comparison, of about 850 written queries, found three more:

| Query | What the site got wrong |
|---|---|
| `email OPERATOR(pg_catalog.=) 'ann'` on `citext` | The parser drops that schema, which was harmless while all operators were built in. Here it makes case count. |
| `f(generate_series(1, 2))`, where `f` ignores its argument | PostgreSQL inlines the function, and the rows go with the argument. |
| `SELECT email = 'ann' ... GROUP BY lower(email)` | The comparison is bound as `lower(email)`, so it passed for grouped. |

It found no difference in JSON paths, ranges, the new printers, generated columns, or missing and computed settings. Nor did 1,789
generated queries that a site answered over unions and pairs.

**Test.** `ProofTest`. Its first form passed with the fault in place. It fails once an earlier line has made the site run the
same function under another name.
