# Pinned sessions gave way too seldom, too soon, and in vain

[Pinning](pinning-unread-code.md) was tested on a pool of one connection, where "a statement waits" and "the pinned leave no room" are the same thing. With the default pool they came apart in four ways.
All were shown on a running cluster with `max_connections = 100`. The first three did not occur in 0.2.0, which pinned no such session.

| How it showed | Cause | Fix |
|---|---|---|
| Once 72 idle sessions had run the same `SELECT` of a function with a computed `EXECUTE`, every other session got `53000` for it, for as long as they stayed open. | A pinned connection counts as a write of its topic, and one topic leaves a ninth of the pool to others. A read was taken to lack room only if no connection could be made, and eight could. | The queue says whether it is what holds a statement back. |
| With new connections taking 1 s, 10 of 40 pinned sessions ended, though 52 sessions had room for 80. | Any write that had waited was taken to lack room, even if it waited for its turn to dial. | Nobody gives way while all turns are taken. Connections that are being made count among those that will come free. |
| On a server that others had filled, 66 sessions in turn ended 37, and one statement still got `53000`. Under a role's limit of 5, the sixth session ended all five, and failed. | After a refusal the pool does not dial for 2 s, and the statement has 1.5 s left. Each tick ended one more session for it. | The room that a session gives up is tried at once, and a waiter causes no second end before that. The same runs end 8 and 4, one for each newcomer, and nothing fails. |
| A new login got `53300` while its role's limit was filled by idle pinned sessions. | A try could only close a connection that was free. | It may end a pinned session, but only once PostgreSQL has taken its password, and not to recheck a login that is known. |

**Not chosen.** Giving pinned connections a topic of their own would have mended the first too. But a lock wait on such a connection would then hold back no statement that needs the same lock.

Sessions of another database [came to give way later](bug-needless-pins.md).

**Tests.** `GivingWayTest`, and the two tests of giving way in `PoolTest`. All failed before.
