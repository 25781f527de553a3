# An owner who may not use PL/pgSQL could not drop a column through Tidemark

**Found by** the engineer who made `check` ask for that language, by reading, and shown by the next.

**How it showed.** `USAGE` on PL/pgSQL was revoked from `PUBLIC`, and granted to home's role. A table's owner got `42501` for `DROP COLUMN`, `DROP CONSTRAINT` and `SET UNLOGGED`.

**Cause.** The pool puts a `DO` block beside such a statement, to unpublish a table that loses its key, and the block runs as the client.

**Fix.** If the language is not open to all, each new connection asks which owners lack it. While one of those acts, migrations go as they are, and behave as direct ones do.

**Still open.** A transaction that takes such a role and then migrates still gets the error. The pool learns a session's role only between transactions, and the block has to be in the text before the `SET` has run.
PostgreSQL has no way to run a `DO` only if it may. Leaving the blocks out for every login that could take such a role would bring back [refused updates](bug-updates-refused-during-an-index-build.md) for owners who have the right.

**Tests.** `SessionsTest.anOwnerWhoMayNotUsePlpgsqlCanDropAColumn` and `aSessionThatHasTakenARoleWithoutPlpgsqlCanDropAColumn`. `aTransactionThatHasJustTakenARoleWithoutPlpgsqlCanDropAColumn` is expected to fail.
