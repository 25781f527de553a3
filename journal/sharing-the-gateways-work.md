# Sharing the gateways' work, and waiting one's turn

## The problem

Every cache sent everything to the leader's gateway. Its death therefore failed every write that was under way, and its one thread was the limit while the other two idled. Each gateway also took half of `max_connections` for itself,
so after a failover two of them could fill PostgreSQL.

A write that had waited 3 s for a connection was refused, although PostgreSQL or PgBouncer would have let it wait. Of 200 far clients of `pgbench`, 74 were aborted. Beside long transactions, seven of a bystander's nine single writes failed.

## Who goes where

| option | against it |
|---|---|
| Each statement to the least busy gateway | A gateway has what a session has left behind, such as `lastval()`. |
| Each cache to one gateway | A site with one cache still has one thread, and loses all its writes at once. |
| The leader until it is busy | Pools connect while it is idle, and sessions must not move later. |
| **Each session to one gateway, in turn** | Chosen. |

A login's first four sessions at a cache keep to the leader, so that many small tenants do not each need a connection on every node. So do all sessions of a login whose connections are few or hard to replace: those with a limit of their own, an expiring password or a login trigger.
A gateway whose answers trail another's by half a second gets no new statements. We compare them with each other since a lost packet or a slow link delays all alike.

Home rations reads under overload, and at first only the leader was asked. It would have granted what it served itself, a third, to all of a cache's reads. Each gateway is now asked for its part.

## One budget

| option | against it |
|---|---|
| A fixed third each | A login that keeps to the leader would lose two thirds of its pool. |
| Leases over the network | A frozen node's connections stay open, and a lease that runs out forgets them. |
| Count connections in `pg_stat_activity` | Nothing marks a client's connection as ours. |
| **Each posts what it takes, beside [its offset](agreeing-on-offsets.md)** | Chosen. That entry lasts exactly as long as the node's connections do. |

A tester then [starved writes in three ways](bug-writes-starved-on-one-gateway.md) that one pool had not allowed. Spreading also costs `currval()`: 5 s after an insert it failed 38 times in 90, against 3 with one home node, since idle connections close when a share dips. That was [mended later](bug-writes-starved-on-one-gateway.md#what-was-left).

## The queue

A write waits for up to a minute while the queue *moves*. Our first thought was to count connections that come free. But transactions of twenty far writes free none for 3 s, so any statement that ends on a writer's connection counts, as does a lock that changes hands.
Open transactions leave a ninth of the pool to single statements. While no primary answers, statements keep their places for 3.5 s, and one call is tried every 100 ms.

These are one run each, 150 ms away, on a busy machine.

| | before | after |
|---|---|---|
| 200 clients of `pgbench` at scale 20 | 74 aborted | None, at 43 commits a second |
| A single write beside 200 transactions of twenty | 7 of 9 failed | None of 154, in 156 ms |

## The rate

The target is 30,000 autocommitted writes a second through a site, adding under 3 ms. **One short run reached the rate, but added 10 ms.**

- On a quiet machine with `fsync` off, PostgreSQL had ten cores, home twelve and the cache five. 30,100 a second held for 4 s with a p99 of 295 ms at 250 ms. A lone writer's median was 260 ms, and 254 at 12,000. Each gateway's thread took 0.73 of a core. 00d04479 has no such run.
- On twelve shared cores, 8,000 a second held with a p99 of 377 ms at 250 ms, and 11,600 got through when more were asked. The gateways had 31 to 37 connections each. PostgreSQL took 209 µs a write, so its three cores end near 14,000.
- On 32 cores, in three alternating runs, 00d04479 got 4,400 to 5,500 through when 30,000 were asked, and this design 4,300 to 4,600. The host took 8 to 10 cores from the first and 15 to 18 from the second meanwhile, so the runs decide nothing. No insert was lost.

A gateway's thread took 73 µs a write on the quiet machine, and 105 on the shared cores. The profile is flat: 20% sends to PostgreSQL, 12% judges the transaction, 11% takes messages from the network, and 8% over these works out a text's consequences again and again.
Its QUIC thread took another 55 µs. Three gateways batch a third as well as one, and each takes looks of its own.

Each node still has one thread for its pool. A pool for each thread would need five more connections of its own, and would cut the budget into pieces too small for its reserves. We would rather move the sockets' system calls to other threads, and keep a text's consequences with its catalog.

## The main job

These are three alternating runs against each release, on quiet cores, with all the changes of that time: the travel workload, one cache of four cores, 80 ms, 1% loss, 400 writes a second through it, and no tokens. No answer was wrong.

| | 29fffaec | c7923c7b | 00d04479 |
|---|---|---|---|
| p99 at 40,000 reads a second, ms | 2.8 to 3.2 | 2.1 to 2.5 | 7.2 to 8.0 |
| Highest rate, thousands | 153, 138, 134 | 149, 170, 157 | Not sought |
| p99 at half of that, ms | 0.6, 0.7, 0.6 | 1.1, 0.7, 2.3 | |

We have not looked into why the rate is lower than c7923c7b's.

## A gateway that dies, and returns

Across a link, a dead process refuses nothing. A site 250 ms away went on sending to it for most of a second, and those writes got `08007` only after 4 s. The other gateways see its connection break at once, so their answers now name it.
The site avoids it as soon as one of its own answers is late too, and ends its streams once the link has given up. The word alone is not enough, or a cut between home nodes would move sessions to and fro.

A returning node got a third of the sessions at once, with cold code and no connections, while it was catching up. Its share now grows with the square of its age, over 20 s. Waiting until it has caught up would leave the code as cold.

| 2,000 writes a second, on busy cores | before, three runs | after, three runs |
|---|---|---|
| Writes that failed at the death, of which about 170 were under way | 521, 604, 689 | 342, 379, 418 |
| The worst second's p99 of writes at the return | 1.4, 1.6, 2.7 s | Under 0.8 s |

## Leads

- On starved cores, the fault check's last read of 19,000 rows took 9 s to cross the link. We guessed that packets lost in a cut pass for a full link. [It was one late answer](bug-late-answer-shrank-a-link.md).
