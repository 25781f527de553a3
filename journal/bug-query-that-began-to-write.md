# A query that had begun to write got `72000`

It was known from [the simulator](simulating-postgres.md), and a tester of faults showed it on the real system. A view was replaced by one that writes while a site's log was
stalled. A query of it committed, its reply was lost, and the client was told to try again.

**Cause.** The site proved from its own catalog that the query only read, and home checked only those that the site could not prove.

**First fix.** The site only guessed, and home proved every such query from a look at the catalog just before it ran. That left a gap, which a test of ours then showed: a query that waits for a
migration's lock runs the new view, however fresh the look before it was.

**Fix.** Home proves the query after it has run and before it commits. If the catalog has moved, or cannot be read, home objects, and the commit waits until the site has heard. A site that is cut off never
hears, so the transaction is rolled back, and its `72000` is true.

- In a pipeline or a transaction, the site marks each message that may commit, and home looks before it sends that on.
- A lone `Query` would commit by itself, so home runs it between a `BEGIN` and a `COMMIT` of its own.
- A `Query` that ends a transaction itself, or that mixes reads with anything but `SET` and `RESET`, is not taken to only read. Nor is one with `SET LOCAL`, whose value PostgreSQL would report to the client from inside home's block.

Deleting the presumption would have been simpler, but every read that is on its way when a site is cut off would then get `08007`, on which pools evict their connections. Running the query read-only would have been cheaper, but a function can swallow that error. Failing it if it has a transaction id misses `NOTIFY`, and fails `txid_current()`.

A tester's script, which we ran again, found a hang in this fix. While home's role could not connect, a lone query's rows waited for the token at its end, its end for the objection, and that behind the rows. Rows now get a token of their own then
(`PassedTokensTest.rowsHaveTheirTokenWhileHomesRoleCannotConnect`).

A tester of this fix found that a client which read a long result slowly was ended by `idle_in_transaction_session_timeout`, in home's block. A `Flush` behind the `Query` stops that clock and has no answer. The test is `OutcomesTest.aLoneQueryIsNeverIdleInATransaction`.
A timeout of 1 ms could still run out before the backend had read the `Flush`. `SET LOCAL` would show to the query, and the query may set it again. So under a second, or if the text names that setting, home uses no block, and objects instead, which costs a trip.

**Cost.** A query that is passed through waits for one more look, and a lone `Query` for two more round trips, all inside the home site. Convoys
pay nothing. While home's role cannot connect, a query also takes a second trip from the site. More texts get `08007` when they are lost.

**What is left.** An effect that no rollback undoes, such as `nextval` or a call through `dblink`, is not held back if the query has only just been given it.

**Tests.** In `OutcomesTest`: `aViewThatHasBegunToWriteUnknownToTheSiteMayHaveCommitted`, `aViewThatBeginsToWriteWhileItsQueryWaitsCommitsNothingUnannounced` and `aViewThatBeginsToWriteCommitsOnceItsSiteHasHeard`.
