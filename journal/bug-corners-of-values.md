# Six corners in which a site's value differed from PostgreSQL's

**Found by** a tester of the sites' queries, most of them by random expressions.

| How it showed | Cause | Fix |
|---|---|---|
| A column of `interval[][]` ignored `IntervalStyle`. | Only computed types were asked whether they print intervals. | Carried types are asked too, and another style leaves the query to PostgreSQL. |
| `'xavier' ILIKE 'x%' ESCAPE 'X'` was false. | The escape character was lowered with the pattern. | The pattern is first rewritten with backslashes, as PostgreSQL does, and then lowered. |
| `'B' LIKE '%_\'` was false, not `22025`. | PostgreSQL looks past a run of wildcards even where the text has run out. | So does `Like`. |
| A long `ESCAPE` beside a null text gave null, not `22025`. | The pattern was not computed. | It always is. |
| `\u0000` under a repeated JSON key was accepted. | The replaced value was never read. | It is read, and so fails. |
| A `name` beside a column with its own collation was compared, not `42P22`. | A `name` has the collation `C`, which was not counted among a query's. | It is, so the query goes to PostgreSQL. |

The second to the fifth also apply to the built-in database.

**Cost.** A query with both a `name`, such as a policy's `current_user`, and a column whose own collation is not `C` is
left to kept answers.

**Test.** `ProofTest`, under "Escape characters, and other corners of values".
