# Measuring in front of PostgreSQL, without tokens

## The problem

The headline figures came from the built-in database, or from clients that carry tokens. The user whom the README addresses has neither.
So `compare rate` now puts the cache in front of PostgreSQL, and its clients carry no tokens unless `TOKENS=1`.

## The rate

The travel workload at scale 0.05, four cores, PostgreSQL 18.6, and 7cc68113 against 0f23840 in turn. The search comes down in steps of 5% and holds each
rate for 6 s, so it is coarse.

| reads a second with p99 under 5 ms | three runs | cores busy |
|---|---|---|
| A hot standby | 18,735, 18,775, 16,919 | 3.2 to 3.4 |
| 0f23840, no tokens | 13,967, 16,271, 19,045 | 1.3 to 1.4 |
| **Now, no tokens** | **90,790, 90,957, 77,573** | 3.5 |
| 0f23840, tokens | 86,431, 88,352, 95,670 | 3.5 to 3.7 |
| Now, tokens | 77,600, 79,701, 77,546 | 3.5 to 3.6 |

Without tokens the old build was limited by waiting, with most of its cores idle. [Imprints](imprints.md) removed that, and the limit is now the processor,
at 38 µs a read. So this is no gain in the cost of a read: it gives clients without tokens the rate that clients with tokens had.

To save time we ran two measurements at once, on the halves of a machine of 32 cores. That spoiled the last two rows, since the new build had a
neighbour at 90,000 reads a second and the old one a neighbour at 19,000. Run again with the machine to themselves, the old build gave 109,096, 105,678 and 97,874, and
the new one 93,154, 111,362 and 111,403. So with tokens nothing has changed that shows, and the figures with a neighbour are lower for both builds.

The other two workloads, and TLS, were not measured like this. One rehearsal of the brokerage at scale 0.01, with everything on eight cores, gave 38,800 against
26,500, but the generator was itself 3.6 ms late.

A standby's answers had once been called wrong by our checker. We suspect that the run began before the standby had replayed the previous one's writes,
and the script now waits for that. It has not recurred, which proves little.

## Separate machines

The set-up is that of [the manual](../docs/performance.md). The p99 is in ms, and each row is a run of 10 to 20 s.

| build | 80 ms | 250 ms | |
|---|---|---|---|
| 0f23840 | 48 | 51 | |
| 4ae334a5 | 3.7 | 2.9 | |
| 2d05f0b1 | 7.5 | 3.3 | just after a cold start |
| fd878632 | 40 | 3.0 | the first site's machine had 16% of its time stolen |
| 8688818a | 2.1, 2.0, 1.5 | 10.9, 10.9, 10.0 | the second site's machine had 10% stolen |

We first took the 40 ms for a regression. But the median had risen as well, on every kind of read, and the slow site changed with the stolen time, which
we sampled after each run and not during it. A p99 of 5 ms needs cores that are really one's own.

## A migration's one slow second

No read leaves the site for a new column, but that second's p99 is about 200 ms, at 80 ms and at 250 ms alike. So it is no round trip. By reading, it is
the seal: it has to read the catalog again, in some thirty queries at 3 ms each, and then start over. Meanwhile a write's imprint cannot be trusted, since the
write ran under a catalog that the site lacks. So whole tables wait for that seal, and their readers soon hold all of the application's connections, which is why reads
of other tables are slow too. We did not profile it. [The profile](a-migrations-second.md) showed that this was a part of it.

## Starting cold under full load

Two empty sites that got 24,000 reads a second at once were under 5 ms after 34 s, and 557,000 reads failed meanwhile. With a ramp of 30 s none failed.

A site's only cache, killed under that load and started at once on its disk, sent almost no read home. But it answered only 2,000 to 10,000 a second for its first
6 s, and the backlog lasted 25 s, in both of two runs. Its compiler, its claim on the heap and the generator all wanted the same eight cores. We did not
find out which matters most.

## Many tables

At 3,000 tables, five migrations a second left another table's reads in the site in two runs on quiet machines of eight cores. In a third, on a machine
that had 13% of its time stolen, they left it in 6 of 14 s, and 1,135 were refused. The margin is thin.

## A power cut, which no kill had imitated

The checker ran against those machines while they lost power, were cut off and were paused. No answer was wrong. But after its client had dropped the slot, the mirror
never came back: for two minutes it was "making the slot, which waits for open transactions". One backend was idle in a transaction of a home node that had
lost power three minutes before, and six others waited for its locks.

A killed process closes its sockets, so no test on one machine had left such a backend. A machine without power closes nothing, and PostgreSQL's first
keepalive comes after two hours. The mirror's own connections had timeouts, but the pool's had none, since a client may rightly sit idle in a transaction.

| option | |
|---|---|
| `idle_in_transaction_session_timeout` | It would end transactions that PostgreSQL allows. |
| A new leader ends the old one's backends | It needs the right to signal every role's backends, and does nothing while no home node is up. |
| `tcp_user_timeout` | It also covers a reply that is never acknowledged, but Linux applies it to a full window too, which would end a slow client's export. |
| **Keepalives after 4 s, then three 2 s apart** | The kernel answers them, so a pause or a slow client is harmless. They do not run while a reply is unacknowledged. |

The first three were reasoned about. With keepalives, the same faults and seed left no such backend. In 44,000 statements no answer was wrong, the caches recovered within 12 s of each
fault, and all three home nodes losing power cost 15 s without a commit. The judge objected to one duplicate key, which `READ COMMITTED` allows, and was mended.

The first run also showed 18 plain reads that got `08007` when they lost PostgreSQL. We believe that with the mirror out, the nodes had no catalog by which to prove that those only read.
