# A home node that was turned away still ran the sites' statements

**Found by** a tester of the operator's tools.

**How it showed.** One of three home nodes was replaced, and its `postgres` line named a staging server with the same
database and roles. It failed `/readyz` and said why. Yet a third of the new sessions ran there: 142 of 360 writes were
confirmed on staging, and reads showed its rows. When the other two died, it led, and the caches mirrored staging.

**Cause.** [Only the election compared the nodes' servers](bug-wrong-upstream.md). The gateway answered pings as any
other. The election also forgot the other nodes' word 0.6 s after they fell silent.

**Fix.** Each side takes the other for a stranger, so the election now decides which one is turned away:

- A node that has not taken part since it started is, while it hears a stranger and has no majority.
- A node is overruled by a stranger that has a leader, or by a majority of them if it has taken part. That needs another
  database, or another running server and no host in common, so a failover cannot cause it. It lasts until a node that
  agrees is in touch, and the node does not begin to lead meanwhile.

Such a node tells the sites to go elsewhere, for SQL and for forwarded requests. It refuses what was already on its way,
login checks too, and makes no token for a forwarded write.

| Option | Verdict |
|---|---|
| Call the gateway hindered | Sites use a hindered gateway when all are, as during an outage of the right server. |
| Refuse whenever a stranger is heard | The right nodes hear one too. |
| Refuse whenever the node is not ready | A full disk or an election would stop writes. |
| Have sites compare the gateways' servers | They differ for a while in every failover, and a site cannot tell which is right. |

**Cost.** A node whose URL shares no host with the others' serves nothing while they cannot reach PostgreSQL, since it
cannot be told from a wrong one. So if the old name is dead, writes return with the second changed node and not the first.
An overruled node that is to go on alone needs a restart.

**Still open.** A node that starts with the wrong line while the others are down hears no objection, and leads. The right
ones then overrule its gateway only if they are a majority, and it goes on mirroring until it is stopped. A fix needs the
caches to know a server's identity across failovers and copies, which was too wide a change to try.

A tester of this fix found two more ways in, for a wrong URL that shares one host with the right one, such as a standby. While
PostgreSQL restarts, the nodes go by their hosts, and that agreement lasts: 526 writes went to staging. Such a node also
leads once the others die. Neither has a fix or a test. The first may need only that hosts no longer count for a node whose
server has been seen to differ. Two nodes with the same wrong URL are a majority, and took 2,540 writes to staging.

**Tests.** `WrongPostgresTest`, which also shows the open case, and
`DiskMirrorTest.aNodeThatWasTurnedAwayStaysSoUntilOneThatAgreesIsInTouch`. The tester's case now sends none of its 360
writes to staging, and loses none of 1,109.

**Later.** [The record of servers](the-record-of-servers.md) has closed these, and replaced the overruling.
