# A replacement without its list founded a second database

**Found by** a tester of the operator's tools.

**How it showed.** A lost home node was replaced under its name and address, but without the `db` line. It led a new,
empty database at once. A cache that restarted followed it, and confirmed writes that the real database never got.

**Cause.** No list means a lone database, and a cache followed whichever listed node answered as a leader.

**Fix.** The lone node cannot know, but its callers do. Every connection's hello now has the caller's list of home nodes.
A lone replica refuses a caller that lists others, which covers the log, statements and the pool in one place. If the
caller is itself a replica that has taken part in a running database, the lone one stops, and its `/readyz` says why.

Two cases look alike and must go on. After a restore or a rebuild to one node, caches may still list three, so a cluster
that began with a seed refuses nobody. And while one node is being grown to three, the two empty ones may start first,
so a replica that has never run is refused but stops nothing.

Raft's port would have been the natural witness, but with TLS a node that is not listed never gets through the handshake.

A client could still write at the stray node's own SQL port before a replica had dialled it. They dial at least every 0.55 s, so a
built-in replica on a new folder now listens for 0.75 s before it answers a client. In front of PostgreSQL such a write goes to the real
database, and is safe.

**What has no fix.** If no other replica can reach the stray node, it gets the same settings and messages as the first node of a new
database, and so takes writes. They stay in its folder when it stops.

**Cost.** A new built-in database is ready up to 0.75 s later. Caches must not be given the list of three before home has grown, which is the manual's order already.

**Tests.** `OperatorSlipsTest.aReplacementWithoutItsListStopsAndNoCacheFollowsIt`, and `HelloTest`.
