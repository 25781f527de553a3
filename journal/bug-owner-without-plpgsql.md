# An owner who may not use PL/pgSQL cannot drop a column through Tidemark

**Found by** the engineer who made `check` ask for that language, by reading, and shown by the next. It is not fixed.

**How it showed.** `USAGE` on PL/pgSQL was revoked from `PUBLIC`, and granted to home's role. A table's owner got `42501` for `DROP COLUMN`, `DROP CONSTRAINT` and `SET UNLOGGED`.

**Cause.** The pool puts a `DO` block beside such a statement, to unpublish a table that loses its key, and the block runs as the client.

**What to try.** Each new connection can ask whether its role may use the language. If not, its migrations would go as they are, and behave as direct ones do.

**Test.** `SessionsTest.anOwnerWhoMayNotUsePlpgsqlCanDropAColumn` is expected to fail.
