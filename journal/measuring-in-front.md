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
and the script now waits for that. We later [reproduced that](bug-benchmark-blamed-right-answers.md).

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

## Three home nodes and two sites again

Most changes were timed with one home node and one site. So main was also run every twenty minutes on three home nodes and two sites of two caches, at 36,000
reads a second each. Steal was sampled only on the larger site below, where it was 0 to 4%.

| build | p99 in ms, 80 and 250 ms away | over 5 ms | after its own write, p99 | a migration's worst seconds | twelve bulk updates | cold, reads failed |
|---|---|---|---|---|---|---|
| d173436e | 1.3, 1.6 | 0.28%, 0.25% | 33 to 36 | 31 to 67 | 235,000 reads failed | 485,000 |
| 1027cc2c | 3.8, 1.0 | 0.59%, 0.28% | 18 | 18 to 74 | none; 16,000 writes unsent | 333,000 |
| 47da4895 | 1.7, 1.2 | 0.25%, 0.53% | 12 to 13 | the run broke off, below | see below | 380,000 |
| 0268bd24, twice | | | | 5 to 38 | | |
| 1e3abeaf | 1.7 to 2.2, 1.3 to 1.9 | 0.17 to 0.26% | 11 to 15 | 7 to 58 | none; worst second 471 ms | 518,000 |

A cold start under the full load has not improved. The link needs some ten seconds for the rows, and a generator that does not slow down runs out of connections after five.

### A migration that stopped the pool

At 47da4895, and again at 73739799, writes fell from 3,000 a second to about 50 after a column with a default had been dropped. Five seconds later every site gave the leader up, with `08007`
for all that was under way, though its seals had gone on and reads had stayed local. Our first guess was that PostgreSQL's disk had stalled under an index build. It had not.

A wall-clock profile put 35% of 75 s of the pool's thread in choosing a borrower. Three sound changes had met. A transaction that overlaps such a migration [makes its connection
private](what-a-reply-waits-for.md). The search for a waiter who fits an idle connection had been widened to 2,048, and ran twice. And comparing two logins [had become
dearer](managed-services.md). Each arrival set off that search, against connections that fitted nobody. The thread fell behind, looks timed out, and a transaction without a look is private too.

All that happens in one turn of the loop now shares one search, which skips private connections unless their owner waits. The two were not timed apart. In three runs since, writes did not dip.
No test covers it, since it is a matter of speed; `bench --scenario migrate` at 3,000 writes a second on separate machines shows it.

The run after the one that broke off reported 10,907 wrong answers. The sites' generators had gone on booking after their hub had died, while the next hub was already reading its
starting state, so its model lacked those bookings. Every sample that we read had fewer free rooms than the model. `postgres verify` found all 33M rows equal, and four hotels that had been flagged were the same at all
four caches as in PostgreSQL. Runs that follow each other have to wait for every generator.

### One site at full size

The site had six machines, generators included, 250 ms away, with 133M rows, 240,000 reads and 3,000 writes a second, no tokens, and large packets. The mirror's first copy took 297 s.

| build | run | |
|---|---|---|
| 1027cc2c | Empty, with a ramp of 60 s | None failed. Reads were local from 32 s, and p99 was then 5.4 ms. |
| 47da4895, TLS | All six killed and started | It answered after 7 s, all from the site. But it can serve only about 280,000 a second, and 40 s later the backlog still stood. |
| 1e3abeaf, TLS | 60 s, steady | p99 3.7 ms, p99.9 9.9 ms, and 18.5M answers right. |
| The same | Migrations, and a steady run after them | One machine managed only 28,000 to 37,000 of its 40,000 a second, and its clients queued for 5 s. |

That machine's profile had the same shape as before, so we suspect its host, but did not show it. With the new index dropped the site's p99 was 5.0 ms, and with it made again 7.6, and no machine fell behind in either. The scenario also drops its index 40 s after it begins to build it, which is too soon for 73M rows.

## The rate on three workloads

73739799 and 0f23840 ran in turn, one measurement at a time, on four cores of a machine that did nothing else. No answer was wrong, though most of the standby's could only be called in doubt, as it gives no labels.

| reads a second with p99 under 5 ms | a cache | against | |
|---|---|---|---|
| Travel | 117,318, 114,569, 134,174 | 0f23840: 14,099, 16,315, 15,474 | 7.6x |
| Tracker | 130,920, 137,717, 145,078 | a standby: 42,108, 46,654, 33,395 | 3.3x |
| Brokerage | 133,862, 145,111, 131,499 | a standby: 55,984, 50,420, 55,928 | 2.4x |

The travel figure was 90,800 before, but that run had a neighbour, so the two do not measure a gain. The standby ran only with 32 connections, which may not be its best.

Four times a standby is missed where the standby's own reads are cheap. On the brokerage it would leave 18 µs for a read, of which [the kernel takes 12](cost-of-a-routed-read.md).
At half of each system's own rate, the cache's p99.9 was 2.8 to 4.2 ms, and the standby's 0.9 to 1.2, and once 7.3.

The case of a write's cost gave 1.74, 2.03 and 2.11 times a direct write on three machines at 1e3abeaf. That is within the earlier range of 1.55 to 2.28, but the overlapping heartbeats may have raised it.

## A rig that could not take its writes

To see whether the one session stack had cost latency, 0b37b573 and 0fa74eb6 each ran once with two caches of four cores, 36,000 reads a second and 33M rows. The p99 of reads was 1.50 and 1.43 ms, and 0.35% took over 5 ms in both.
But home had four cores, which it shared with the generator of 3,000 writes a second, and those queued for 5 s in both builds. So the pair shows no regression, and is no figure for the manual.
