# One virtual column sent all views and policies home

**Found by** a tester of the assumptions that the code makes of PostgreSQL.

**How it showed.** On release 18, a virtual column in a table whose id was over 65,535 sent every read of any view, policy or parsed function to PostgreSQL. The server's log filled with `OID out of range`.

**Cause.** One query reads the texts of all four kinds. It packs a table's id and a column's number into 64 bits, but its `UNION` had `oid` in the other branches, and so cast that number to 32. Every test had young databases with small ids. The error was then taken for a locked table, and nothing was logged.

**Fix.** Every branch is `int8`, and any error but a lock's timeout is logged. We read the other places at home that drop an `SQLException` unnamed. Each tries again or falls back to the careful choice.

**Test.** `ProofTest.ordinaryColumnsAndFunctionsStayInTheSite` uses up 50,000 ids, and then demands that the site answers the table and another table's view. Neither was answered before.
