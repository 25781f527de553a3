# `now()` was earlier than `statement_timestamp()` in a lone query

**Found by** a tester of [the fix for a query that had begun to write](bug-query-that-began-to-write.md), which had caused it. Some libraries compare the two to learn whether a transaction is open.

**Cause.** Home runs a lone `Query` inside a block of its own, so that it can hold back the commit. The block begins a message earlier than the query.

**Fix.** If the catalog shows that the query can reach `statement_timestamp()`, even through a view or a function, home objects instead of opening its block. The query then runs as the client sent it. Nor does it go in a convoy.

Putting the `BEGIN` into the query's own message would make the two times equal as well. But it would change `current_query()`, `pg_stat_activity` and the position in every error, for all lone queries.

**Cost.** One more round trip the first time that a cache sees such a text, and `08007` in place of `72000` if its reply is lost.

**Test.** `OutcomesTest.aLoneQueryBeginsWithItsTransaction`.
