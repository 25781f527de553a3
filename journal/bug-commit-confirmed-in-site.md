# A site confirmed a commit that PostgreSQL never made

A tester of sessions found it. `BEGIN; SELECT app.set_config('k', 'v'); COMMIT` was told `COMMIT`, and with the home node killed just
before, the row was not there. An `UPDATE` of a table named `set` did the same, and a deferred foreign key's error was swallowed.

**Cause.** If home's scan of the texts had found no write, the site answered the end of the transaction itself and sent it on unseen. So every
hole in that scan was a lost write.

**Fix.** The shortcut is gone, with the state `ENDING` and all that served it. Asking PostgreSQL whether the transaction has an id would have kept
it, but `NOTIFY` and writes to foreign tables have none before the commit. A `ROLLBACK` could still have been answered early, and we did not keep
a whole state for that.

**Cost.** A transaction that has passed any statement through pays one more round trip at its end. One that the site has answered whole pays none.

**Test.** `OutcomesTest.onlyPostgresConfirmsTheCommitOfATransactionThatItHolds`.
