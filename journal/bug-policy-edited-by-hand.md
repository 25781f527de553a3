# Sites missed an `UPDATE` of `pg_policy`

**Found by** the developer who fixed [the same for small catalogs](bug-catalog-edited-by-hand.md), and left this with a test.

**How it showed.** After a superuser made a policy restrictive by hand, sites showed its rows until some table's definition changed.

**Cause.** Home hashes the large catalogs only when PostgreSQL announces a change. For `pg_policy` and its like, the announcement comes from `ALTER POLICY` and not from the write to the row.

**Fix.** Each heartbeat also hashes the five unannounced catalogs that decide which rows a query gives: policies, rules, inheritance, partition keys and ranges. An edit of those holds as a migration does. For the others, a sweep hashes the whole catalog once a second, or less often if that would take over 2% of a core.

| Option | Why not |
|---|---|
| The whole hash at each heartbeat | It takes 70 ms with 5,000 tables. |
| A full look on a timer | Its hash has the traces of dropped policies and partitions, which move by themselves. Each move would have home read the catalog again. The sweep leaves them out. |
| The catalogs' counts of updated rows | A session reports those seconds late. |

**Cost.** Four of the hashes together took 0.06 ms of a small database's time. With 5,000 policies, theirs took 1.2 ms. Both are medians of 500, and each heartbeat pays them. A tester with 10,000 views and 90 writes a second saw a heartbeat's check go from 1.2 to 5.9 ms, or from 7% to 34% of one of PostgreSQL's cores, in one run each against 0.3.0. Leaving a large catalog to the sweep would undo that, but sites would then show rows after a token that hides them.

**Still open.** An edit of `pg_trigger`, `pg_attrdef`, `pg_constraint` or `pg_depend` waits for the sweep, and so ignores tokens. They can have tens of thousands of rows, at about 0.2 ms a thousand. The pool's connections were [taken up later](bug-pool-kept-an-edited-policy.md).

**Tests.** `CatalogChangesTest` and `AlteredBuiltInsTest.aPolicyThatIsEditedByHandIsObeyed`.
