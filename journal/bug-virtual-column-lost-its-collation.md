# A virtual column lost its collation

**Found by** a tester of what sites answer by themselves.

**How it showed.** A column was `text COLLATE caseless GENERATED ALWAYS AS (...) VIRTUAL`. A site compared it by bytes in `=`, `DISTINCT`, groups and joins. A policy that looked a user up in such a column showed a banned user a row that PostgreSQL hides. The same column was right when `STORED`.

**Cause.** Two places decided whether sites compute on a column. For a stored one, `ColumnTypes.computedType` makes text of a nondeterministic collation a value that sites only carry. For a virtual one, `VirtualColumns` went by the type's id alone. So it also skipped the rules for `name` and for `char` without a length.

**Fix.** Home gives the sites a virtual column's expression only if `computedType` would compute on that column. Without an expression, the column is one that sites do not hold, and a query that names it is passed through. We did not add a test of the collation to `VirtualColumns`, since that would have left two rules to keep alike.

**Its kin.** We tried the other ways in which an expression stands for a column: a view's `COLLATE`, a view's cast to a domain with that collation, a function that returns that domain, and `ANY` over an array of that collation. All four were passed through already, and now have lines in the test.

**Cost.** A query that reads any virtual column of such a table goes to PostgreSQL.

**Test.** `ProofTest.ordinaryColumnsAndFunctionsStayInTheSite`, under "An expression that stands for a column". Three of its lines gave wrong rows before, the policy's among them.
