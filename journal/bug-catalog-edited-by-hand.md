# Sites missed an `UPDATE` of `pg_aggregate`

**Found by** an earlier developer, who left it among the assumptions with a test.

**How it showed.** After a superuser gave `sum` another starting value, sites went on with their own sum.

**Cause.** No list of watched catalogs had `pg_aggregate`, and the check on built-in functions went only by their rows in `pg_proc`.

**Fix.** [One list](one-era-for-a-transaction.md) now has every catalog, and the small ones are hashed at each heartbeat. An edit of a large one that PostgreSQL announces to nobody, such as `pg_policy`, was [taken up later](bug-policy-edited-by-hand.md).

**Cost.** About 0.1 ms of PostgreSQL's time for each heartbeat.

**Test.** `AlteredBuiltInsTest.anAggregateThatIsEditedByHandIsObeyed`.
