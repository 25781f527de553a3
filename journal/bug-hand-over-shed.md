# Under an overload of reads, Rails confirmed a write and set no cookie

**Found by** a tester of forwarding and clients.

**How it showed.** Slow reports filled the reads' share of the pool. Of 20 `POST`s through the Rails recipe, 11 and 14 set no cookie, and their next pages missed the write. Django failed half of its `POST`s, while plain updates all succeeded.

**Cause.** A request that may write first hands in the token for all that is saved, with `set_config`. That goes home, where it queued as a read and got `53000`. Rails took every error there for a lost connection, went on, and ignored a connection that it had
not handed a token.

**Fix.** A statement that only hands over Tidemark's own settings queues as a write, which mends old copies of the recipes too. Rails fails the statement whose hand-over has failed, and notes every connection's token. `TokenPool.refresh` used a plain query,
and now sends the same statement.

**Cost.** Such a statement can wait in the writes' queue for as long as a write does.

**Tests.** `SavedTokensTest.aRefreshIsServedWhileReadsAreRefused`, and the refused hand-over in `rails_test.rb`.
