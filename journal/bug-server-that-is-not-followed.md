# While the mirror cannot follow a restarted server, replies are slow and one token fails (open)

**Found by** a tester of the fix that makes tokens hold across a failover. The slowness came with that fix. The wrong answer was there before it, in every state.

**How it shows.** PostgreSQL restarts while home's role lacks `REPLICATION` or cannot connect, or while two of three home nodes are down. Each reply then takes 2.1 s longer, and a message with three `SHOW`s of Tidemark's settings took 8.6 s. An open
`REPEATABLE READ` transaction that is handed the token of a later write gives its older row, and no `40001`.

**Cause.** A position becomes a token only with its own server's offset, which a seal provides. With no seal, `Tokens` waits until the bound on staleness covers the write, and gives every write the same token. But that bound says nothing of an open
snapshot, and `HeldSnapshot` compares only the numbers.

**Why the fix stays.** Without it, tokens after a failover covered nothing, in plain use.

**What to try.** A leader that cannot follow a new server could empty its catalog, and close a new timestamp for each proof. That ends the wait and makes tokens rise. It does not help with two home nodes down. There a reply's token could be marked as
saying nothing, so that a snapshot never admits it.

**Test.** `UnfollowedServerTest`, which is expected to fail. The delay has none, since tests assert no speeds.
