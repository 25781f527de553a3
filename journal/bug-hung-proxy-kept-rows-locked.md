# A hung proxy kept the rows of a write that commits by itself locked

**Found by** a tester of [the fix that caused it](bug-late-write-replaced-anothers.md).

**How it showed.** A proxy stopped forwarding for one of three home nodes, and went on acknowledging. That node's writes kept their rows locked for all 15 s, against 0.6 s before commits were held. Their clients got no answer.

**Cause.** PostgreSQL's answer did not arrive, so home never sent the commit. Nothing gave the write up: the socket was healthy, and the query that examines an overdue process hung too. So no doubt reached the other gateways.

**Fix.** Once a held write has waited 2.5 s for PostgreSQL or for a look at the catalog, home asks PostgreSQL for a sign of life twice a second (`Vigil.findsServerMute`). After 4 s without one, it gives the write up with `08007`. The other gateways then [end its process](bug-doubt-of-a-cut-off-node.md), as for any doubt. No confirmed write is at stake, since the client has been told nothing.

**Why not a timeout of PostgreSQL's own.** This was reasoned through, and not built. `idle_in_transaction_session_timeout` does not run between an Execute and its Sync, and `transaction_timeout` needs version 17 and would end a slow commit too. Either would end a write whose client is slow to read its rows, and the statement could read the setting.

**Cost.** A slow write that is held gets `08007` if PostgreSQL answers none of home's own queries for 4 s, as when all its processes are stopped. That includes a migration in the extended protocol. Each home node runs up to two more small queries a second while such a write is overdue.

**What is left.** If the proxy hangs for every home node, nothing can reach PostgreSQL to end the process. An open transaction behind a hung proxy keeps its locks, as it did before and as on a direct connection, and so does a batch that has filled the proxy's socket.

**Tests.** `HungProxyTest`. Its two tests of one node failed with a lock timeout before. `aRowIsFreedThoughTheProxyHangsForAll` is expected to fail.
