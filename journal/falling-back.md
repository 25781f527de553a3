# Falling back without feeding on itself

## The problem

A site with no fresh proof passes its reads through to PostgreSQL. They took the processor from its WAL sender, so no proof
came, and every site went on passing everything through. A home node that was frozen for 3 s left 84% of reads unanswered a
minute later. Moving only the sender to a free core ended such a collapse in 3 s.

The pool did limit those reads, to an eighth of its size. But its size is half of `max_connections`, which says nothing of
cores: at 1,000 connections, 62 reads ran beside the sender on two cores. The excess waited 3 s to be refused, and so held all
the application's connections, also those that reads of other tables needed.

## What to measure

| signal | |
|---|---|
| The mirror's lag alone | A large transaction or a lost slot makes it lag with PostgreSQL idle. Reads would be refused just when they are needed. |
| How long reads take, against their best | One read may cost a thousand times another, and one that waits for a lock costs nothing. |
| The reads that `pg_stat_activity` shows as active | It does not say how many cores there are. |
| How much slower than at best `SELECT 1` is | Built first. It waits for a core as the application's writes do, but it also counts the network's jitter and a busy home. |
| **How late a backend wakes from `pg_sleep`, by the server's clock** | Built. It waits for a core in the same way, and for nothing else. |

The first three were reasoned about. The limit counts reads that run at once, and not reads a second, because that is what decides
the sender's share of a core, however much each read costs. Every 10 ms it grows a little if it was reached and the probe
was prompt, and shrinks if the probe was late; the constants are [below](#direct-writes-on-two-cores). The lag only puts the reads that only PostgreSQL
can answer under the limit too. While the mirror keeps up those are the application's ordinary load, which we have no business refusing.

## Refusing at the site

Home's refusal takes a round trip, for which it holds one of the application's connections. So once home has shed a read, it
divides the rate that it is getting through among the nodes, max-min fairly, and they refuse the rest. That reuses the
[rations](home-budget.md) of the built-in database, and rides on the tunnel's pings. A window at each node that shrinks with each of home's
refusals would need no messages, but it finds the limit only by having a tenth of what it sends refused late.

Thirty-two waiting reads are always left their full 3 s, so a few clients are slowed and never refused.

Room in PostgreSQL is not enough. At 250 ms a pool of 100 connections carries 400 reads a second, so one table that is being
copied again took the whole pool. A node therefore lets reads that fall back hold three quarters of a login's connections. It refuses
only on a connection that it has itself answered on in the last second, since otherwise there is nobody to keep it free for.

## The simulation

`FallingBackTest` runs the real queue, limit, rations and pings against a model of PostgreSQL whose cores are shared equally. With a
limit that feels no delay, a stall of 3 s has not ended 30 s later. With the real one it has ended 5 s later, on 2 to 16 cores and with reads of 1
to 20 ms. During a long stall, reads got this share of the processor time that the writes left:

| the limit | 2 cores | 4 cores | 16 cores |
|---|---|---|---|
| Halves while the mirror lags, grows by a quarter | 68% | 62% | over 70% |
| Loses a fifth, grows by a quarter | 69% | 78% | 96% |
| **Loses a fifth, grows by a half** | 75% | 85% | 96% |

Under 1% of the refusals came from home.

## On real processes

PostgreSQL had two cores, 3,000 direct writes a second and `max_connections = 1000`, and two sites each answered 4,000 searches a second. The
machine was busy with other work, those two cores too, so these show what happens and are no measure of speed.

| event | runs | all reads local again after | direct writes that failed |
|---|---|---|---|
| The home node frozen for 3 s | 2 | 1.0 s | 0 |
| The WAL sender stopped for 7 s | 2 | 1.3 and 1.5 s | 0 |

In the last 3 s of the second event PostgreSQL answered 220 and 570 reads a second, and the rest got `53000`. The limit stood at 1 when we looked, and PostgreSQL used 1.35
of its cores. The direct writes' p99 went from 2.7 to 7.6 ms in one run and from 4.2 to 15.8 ms in the other, where the aim is that it at most doubles. Whether the other
work or the reads did that needs a quiet machine, and so does how much room goes unused.

On separate machines, with 33M rows and 3 ms between home's machines, an update of 3M rows took its table out of the sites for 97 s. Reads of
other tables stayed local. But next to none of that table's 19,000 reads a second got through to PostgreSQL, and the rest were refused.
We believed that the writes, which had a backlog, left reads no connection at all.

That was half of it. We dropped the slot under the same load, so that 31,000 reads a second had to fall back, and looked at the pool:

| | connections in use | limit | reads that got through |
|---|---|---|---|
| A pool of 50 | all, and 1,750 statements waiting | 1 | next to none |
| A pool of 150 | 77 | 1 | about 50 a second |
| A pool of 150, and the probe that sleeps | not read | not read | 500 to 1,100 a second |

Each row is one run. At 3 ms a write holds its connection for about 15 ms, so 3,000 a second fill 50, and a flood's reads are shed before they
are overdue. With room in the pool, the limit still stood at 1 while half of PostgreSQL's processor time was idle. The probe had been tried only
over loopback. Between machines, with the load off, a tenth of its round trips were over 1.4 ms slower than the best, while the server's own
clock showed a sleep of 1 ms overrun by 0.3 ms. So the probe now asks for the latter. With it, a stall on two cores ended after 3 to 4 s, in four runs of four.

That is still only 2 or 3% of what was wanted, and the rest is refused until the comparison ends, which took 86 s for 33M rows in the first run. A read counts against the limit for
its round trip and its look too, which cost PostgreSQL nothing, and a probe that takes over 10 ms in all still shrinks the limit. A probe is now overdue only
against its own round trip, and [convoys](convoys.md) lifted the rest.

## Direct writes on two cores

The aim is that their p99 at most doubles. On one machine that could not be told: with the clients and nodes on its other cores, a calm second's p99 ranged from 1 to 9 ms. So we gave
PostgreSQL two cores of a machine of its own, 3 ms from home, with 1,000 direct writes a second and 500 through us. Its WAL sender was stopped for 11 to 14 s at a time, under 24,000 reads a second. The figures are
medians of each second's p99, which was 3 to 4 ms when calm.

| a probe is late from | the limit grows by, and loses | probes late | limit | reads a second | direct writes' p99 | on eight cores, reads a second |
|---|---|---|---|---|---|---|
| 0.5 ms, as it was | a half or a sixteenth; 20% | | 7 to 19 | 4,200 | 22 ms | 15,200 |
| 1 ms | 1.5%; 15% | 7% | 9 | 1,500 | 13 ms | 16,500 |
| 0.5 ms | 1.5%; 15% | 8% | 6 | 900 | 9 ms | 15,000 |
| 1 ms | 0.5%; 15% | 3% | 5 | 600 | 7 ms | 10,000 |
| 0.25 ms | 3%; 15% | 12% | 7 | 800 | 6 ms | 15,000 |
| 0.25 ms | 3% or its reciprocal; 15% | | | 700 | 8 ms | not run |
| **The same, with [short convoys](convoys.md#what-was-wrong-at-first)** | | | | 1,900 | 7 ms, and 2 to 3 when calm | not run |

Each row is one stall, but the first has two, and the last two have four. We had believed that the probe waits as the writes do. It does not: with twelve reads on two cores, most probes were still prompt. We take it that
the kernel favours a process that has slept, and a commit has to wake several times. A low threshold that is often crossed gave a steadier limit than a high one that seldom is. Growth of 3% alone left
the simulation's two cores stuck at one read and a third idle, hence the reciprocal.

So the p99 rises two to three times, which misses the aim, and that much cost half of the reads. No direct write failed, and all reads were local again within 2 s. On eight cores the direct p99 went from 2 or 3 ms to about 10 under
every one of these rules, with a third of the processor idle. We did not find out why.

A likely cause is that reads which share a look end together, so the next ones start together: every core is taken for a moment, and then idle for a round trip. Their starts are now spread over a loan's two round trips. These runs had
16,000 reads a second and three stalls of 12 s each, and were made in the same way. The calm p99 is that between the stalls.

| | direct writes' p99 in ms, calm | in each stall | reads a second |
|---|---|---|---|
| As before | 3.5 | 8.0, 11.1, 8.3 | 1,800 |
| Again, with a noisy machine | 6.8 | 11.7, 8.0, 8.8 | 1,550 |
| Starts spread | 3.8 | 7.1, 7.6, 7.7 | 1,800 |
| Again | 3.0 | 6.5, 5.9, 6.0 | 2,150 |
| Spread, and the limit loses 30% | 3.2 | 5.2, 5.7, 5.0 | 1,150 |
| **Spread, and it loses 25%** | 2.5 | 5.7, 4.6, 4.3 | 1,500 |
| **Again** | 2.8 | 7.1, 4.3, 6.5 | 1,300 |

Spreading costs no reads. Losing 30% left the simulation's four cores under its 70% of the room, so we took 25%. The p99 now rises 1.5 to 2.5 times, and twice at the median, which is just at the aim. Eight cores were not run again.

## Long transfers

Forty exports of 10 MB put 160 MB into a queue that holds 128. The tunnel took what was only queued for lost, and sent it again every
0.7 s, so 4 GB crossed for 415 MB and clients heard nothing for 24 s.

We considered deleting the tunnel in favour of QUIC's streams, and kept it. A session at home reaches the pool over TCP or within one
process, a stream must outlive a QUIC connection without ever starting twice, and the simulated network has only messages. Each would need the
tunnel's logic again. Instead the long transfers of a link take turns by the segment, within a second's worth of what it has
lately carried. A segment is sent again only if a later one has arrived, or nothing has. Then 386 MB crossed for 384 MB of results.
At first that rule covered only long transfers, and a simulated link of 4 MB/s still carried 20% too much: each stream's first 256 KB are
sent at once, and those queued too.

The exports also took every connection that reads may have, and another site's small reads failed. One site's reads may now hold five eighths of the pool.

On eight cores they later failed again, 38 to 73 of 400 in three runs. The exports' start made the mirror lag, which puts all reads under the limit, and 31 exports filled that while they only waited for their link. A site may now
always run one read that only PostgreSQL can answer. None failed in two runs.

## One Parse in flight

When 4,000 new connections each prepared the same 20 writes, every one that came before the first answer went home too: 81,216 trips.
A session that finds another's trip under way now waits for it, for a second at most, and that start made 20 trips. Errors are not kept,
so after one the sessions go by themselves. A session with a transaction in PostgreSQL never waits, since the other's `Parse` may be waiting for its lock.

## Many roles, and other databases

With 100 writing roles and 50 connections, half the writes need a new connection. The pool made those one at a time, and everyone waited
behind them: about 110 writes a second. It now replaces eight at once, and meanwhile lends idle connections to whoever in the queue can use
them. On a busy machine 200 clients then got 3,700 to 3,900 writes through in 8 s, with 1,800 to 2,100 new connections.

On a quiet server of two cores the limit is PostgreSQL's: a new connection costs it about 15 ms. With 200 clients 80 ms away, the hundred roles got 600 writes a second. With 800 they got only 340, because once everyone
had waited long, each free connection was replaced at once. Now a connection first serves those of its role who were waiting when it was made, and the 800 get 1,400 to 1,600. About 4% of their writes are still refused after 3 s.

Sessions of another database keep their connections, because what a statement does to a session is judged by the mirrored database's catalog.
Eighty idle ones took the whole pool. Now 55 of them got a connection, 25 were refused, and writes to the mirrored database went on.

## The node's thread

The thread that applies the log also carried every passed-through byte, served HTTP, and ran the queries of reads that had waited for a
frame. The tunnel and HTTP now have a thread each, and QUIC's threads hand the tunnel's messages straight to it. A read that has waited goes back to its
client's loop. Within a site the tunnel has TCP connections of its own. The dialler names the service before its hello, and the
listener moves the socket to that service's thread. A second port would have been simpler, but it is one more thing to open in a firewall, and giving all of a site's sockets
an I/O thread would have added a hop to every Raft message. A test has the tunnel's messages cross while both nodes' threads are blocked.

## Positions and microseconds

In a mirror a timestamp counts bytes of WAL, and three classes took it for a time. They now ask the log's clock. We searched for every other sum or comparison of a timestamp with a duration, and
found them only in the built-in database's commits and outcomes, where a timestamp is a time.

A type of its own for positions was not built. Timestamps are declared in 491 places in 171 files, many in arrays, atomics and the hit path, where Java 25 would box them. And they are positions only in a mirror: the same code
serves the built-in database, where they are times. So `TimestampsTest` reads the sources instead, and fails if shared code adds a duration to a timestamp or converts one. It finds the three old mistakes. It goes by names, so it is weaker than a type.

## After a failover

A standby without the slot was promoted under 1,200 reads a second. Every table was compared for 2 to 3 s, and 1,300 to 2,400 reads failed, though PostgreSQL had room for them. We had guessed that the comparison made the probe late, and so kept the limit at 1. A trace of the limit, the loans and the looks showed that only a tenth of the probes were late, and three other causes.

- **The probe's connection had died with the old server.** Its failure counted as a delay of a second, and was reported a second late. So the limit stood at 1 for just that second. A failed probe is now tried again at once.
- **A small limit meant no convoys.** Their seats were counted, on the assumption that a read takes a millisecond. At a limit under 9 and a short way, each read by key took a whole loan and its look. A convoy now always has as many seats as take 2 ms beside its round trips. That is no longer than a single read may keep a core, and slow reads still go alone.
- **The first two seconds passed for a flood.** All connections were new, the pool [eased them in](changing-the-leader.md#easing-the-pool-in), and the code was cold, so loans took 150 to 1,000 ms. After 0.4 s of that, home shed whatever had waited 0.1 s, and rationed the sites to the pace that it had just seen. For 4 s after a new server is first seen, reads now keep their 3 s.

| build | reads that failed |
|---|---|
| Before, on quiet cores | 1,313, 1,416 and 2,379 |
| Seats by time, on quiet cores | 2,002, 1,332 and 717 |
| The same on four busy cores | 1,825 |
| And the probe tried again | 1,015 |
| And no flood for 4 s | 0 |

So the seats alone gained nothing that shows here. What they cost direct writes on two cores was not measured again. The price of the last change is that a true flood after a restart is refused up to 4 s later.

The run with no failure was lucky. On quiet cores, with a leader frozen shortly before, three runs in turn had 903, 238 and 1,483 failures with 42bafc94, and 2,056, 271 and none with 23a8c9fc. Reads were slow for 2.4, 3.1 and 3.2 s, against 4.3, 3.3 and 2.2.
The host withheld time in the worst of them, whose slowest read took 4.1 s. So **no gain is shown, and the aim of no failure is missed.** We believe that reads now fail by running out of their 3 s while the new pool is still slow, but have no trace of those runs.

Tables already returned one by one, the busiest first. But they joined the catalog only in groups half a second apart, which was most of a small table's wait, and that spacing now follows what a new catalog costs.
Reads are counted only once a second, so among tables that take a second or two the order is still by size.
