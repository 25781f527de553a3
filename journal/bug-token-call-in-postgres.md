# A prepared `use_token` failed whenever it was passed through

**Found by** a tester of the clients, with the Python helper and a direct writer's position.

**How it showed.** A connection that had prepared `SELECT tidemark.use_token($1)` got `0A000`, "cached plan must not change
result type", as soon as that statement went to PostgreSQL: with a bare position, or in a pipeline with a write. A token
that was bound as a number got `22023` there, or "function btrim(bigint) does not exist", though the site takes it.

**Cause.** PostgreSQL has no such function, so the site put `pg_catalog.btrim` in its place, padded to the same length. Its
column is named `btrim`. That was harmless until the pool began to compare each statement's columns with those that the
site had described, names included. So one fix broke an older shortcut. Apart from that, the site read any binary
parameter as text.

**Fix.** `TokenCalls` writes `(SELECT (argument)::text AS use_token)`, which has the site's name and type, and takes a number.
A binary value is read as text only if its type is text. Otherwise the site does not know it, and so asks for a proof of
freshness from that moment, as it does for a token that is computed.

Leaving such statements out of the comparison was simpler, but `SELECT *, tidemark.use_token($1)` would then have run after
its columns had changed. My first version also reused the positions that `Traits` had noted. Those miss a quoted
`"tidemark"`, and begin at 0 instead, so `INSERT ... SELECT "tidemark".use_token(1)` would have become a plain `SELECT`: a
lost write where there had been a syntax error. It copied the text once for each call, too. The rewriting now finds the
calls itself, in one pass.

**Cost.** An error's position in such a statement is off by 21 characters for each call before it.

**Tests.** `OwnSettingsTest.aTokenCallHasTheSameColumnInPostgresAsInTheSite` and `aTokenMayBeBoundAsANumber`, both seen to
fail before, and `TextTest.onlyTheTokenCallsAreReplacedForPostgres`.

**What it broke.** On PostgreSQL 15, `SELECT * FROM tidemark.use_token($1)` got `42601`, until [another fix](bug-use-token-after-from.md).
