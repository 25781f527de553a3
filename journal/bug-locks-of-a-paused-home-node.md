# A paused home node kept its transactions' locks

**Found by** a tester who put the cluster under strain, and paused one of three home nodes under nine open transactions.

**How it showed.** That node's clients got `08006`. Their retries through the other nodes got no answer in 45 s, since the rows stayed locked until the node woke. With the node killed instead, all rows were free in 1 s.

**Cause.** Only PostgreSQL's keepalives ended the connections of a lost node, and a paused node's kernel answers those. Session-level advisory locks stayed too, and a statement that waited for a row could commit at any later time.

**Fix.** [The other home nodes end its server processes](a-stalled-gateways-processes.md), as soon as a site gives up one of its statements, and otherwise after 4.5 s of silence. A write that has been confirmed has committed, so that can lose none.

**Cost.** A node that stalls for long enough to fail one statement, which can be 1.2 s, now loses all its transactions and pinned sessions. The other nodes start no statement while they end those, for up to 0.5 s. Home nodes tell each other the logins of their connections.

**Test.** `StalledGatewayTest` failed before. It has both kinds of lock, under home's role and under one that home may not signal. It also shows that a node which is only cut off keeps the locks of its own clients.

**Still open.** A lone home node has nobody to do this for it. The design's entry lists what was considered.
