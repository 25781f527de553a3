# Kept answers outlived a change to a collation or a type that PostgreSQL came with

**Found by** a tester of the core.

**How it showed.** After a superuser's `ALTER COLLATION ucs_basic OWNER TO ...` or `ALTER TYPE point OWNER TO ...`, a site gave the old row of `pg_collation` or `pg_type`, even with the commit's token.

**Cause.** Answers about those catalogs are kept whatever rows they read, but home hashed only the rows that users had made, and no tripwire watches either.

**Fix.** Each seal hashes all collations and the built-in types. We tried a built-in function, operator and table too. Their tripwires already ended such answers.

We later tried ten more such changes, and answers outlived two: the renaming of a built-in operator class, and the moving of a conversion between encodings. Each seal now hashes those two catalogs as well, about 300 rows.

**Cost.** About 0.2 ms of PostgreSQL's time for each seal, with 1,563 collations. We did not time the later two.

**Test.** `LooseNamesTest.noAnswerOutlivesAChangeThatOnlyASuperuserCanMake` and `AlteredBuiltInsTest.aKeptAnswerEndsWithWhatItRestsOn`.
