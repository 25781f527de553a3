# `RETURN user` gave the role in place of a parameter

**Found by** a tester of what sites answer by themselves.

**How it showed.** A PL/pgSQL function had a parameter `"user"` and the body `RETURN user`. PostgreSQL gave the argument, and a site the role's name. A parameter `"true"` fared the same.

**Cause.** A site runs `RETURN x` as `SELECT x`. But PL/pgSQL looks a lone word up among its variables before SQL's grammar sees it, and it reserves far fewer words than SQL.

**Fix.** Sites run no PL/pgSQL function that has a parameter named by one of the server's reserved words. We could have quoted the lone word, but then we would have had to copy PL/pgSQL's own list of keywords too, `null` among them. Words such as `time` or `position` name a column in SQL as well, so they stay.

**Cost.** Such a function's calls go to PostgreSQL, though their answers may be kept.

**Test.** The functions `worded` and `truth` in `ProofTest.ordinaryColumnsAndFunctionsStayInTheSite`. Both differed on releases 15 and 18.
