# One home node that lost PostgreSQL stopped a role's writes everywhere

**Found by** a tester who held single faults under plain writes.

**How it showed.** One of three home nodes was cut off from PostgreSQL, but not from the other two. Every write of its clients' role then got `53000` at all three, for as long as the cut lasted.

**Cause.** All gateways [wait for a write in doubt](bug-write-in-doubt-came-last.md), but only its own looked for its process. That one keeps a doubt for as long as PostgreSQL is out of its reach.

**Fix.** A gateway that has heard of another's doubt for a second looks for the process itself, and ends it over a login of its role (`Seconding`). It stops waiting once the process has gone or has that signal, or after a minute in which PostgreSQL answered.

**Cost.** Such a cut still holds up that role's writes for a second or so. A doubt that lasts costs each other home node a query and a login every 1 to 4 s.

**Test.** `WritesInDoubtTest.theOtherHomeNodesEndItIfItsOwnHasLostPostgres`.
