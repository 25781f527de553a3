# The pool's own SQL ran another role's operator

A tester of rights made `public.<>(oid, integer)` as an ordinary role. When a superuser then sent a definition through
Tidemark, that operator ran as the superuser.

The pool reads a session's state on the session's connection, and so under its search path. Its functions and tables were
qualified, and its operators were not. PostgreSQL prefers an exact match in any schema of the path, and where the path
names `pg_catalog` late, it prefers any namesake.

Every operator is now written as `OPERATOR(pg_catalog.=)`, and `IN` as `ANY`. Setting the path for the length of the query
would have been shorter, but these queries read the path and its source. It costs nothing.

`CleanConnectionsTest.noStatementOfThePoolsDependsOnTheSearchPath` puts a namesake that fails in front of PostgreSQL's
comparisons, functions, types and catalogs. It then logs in, changes settings, pins a session and has its state restored.
