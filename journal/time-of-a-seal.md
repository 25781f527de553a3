# The time of a seal, and whether a mirror needs Raft

## The problem

A read that follows its own write waits for one seal. PostgreSQL delivers a commit in under a millisecond, yet
that read took 6.8 ms at the median.

## The measure

One client at a site 4 ms away updated a row and read it back, and checked the answer. Others wrote another
table through the same node, 300 or 2,000 times a second. PostgreSQL 18 had 200 tables and `fsync` on. All
ran on one quiet machine of 32 cores. Each figure is one run, of 7 s at the lower rate and 4 s at the higher, so
differences under a millisecond at p99 mean little.

| read after its own write, p50 / p99 in ms | 300 writes/s | 2,000 writes/s |
|---|---|---|
| Before, one home node | 6.8 / 11.5 | 8.3 / 13.8 |
| **[Tripwires](tripwires.md), in the heartbeat's round trip, with no rest** | **2.8 / 5.6** | **3.3 / 5.4** |
| And hurried frames 0.5 ms apart, not 2 | 2.5 / 5.2 | 2.9 / 6.0 |
| And Raft's log not synced | 2.2 / 4.9 | 3.3 / 7.1 |
| Before, three home nodes | 8.7 / 13.7 | 10.3 / 18.1 |
| Three, with the first two changes | 3.6 / 6.2 | 4.6 / 11.2 |
| And Raft's log not synced | 3.1 / 6.0 | 3.9 / 8.5 |

The target of 3 ms at p99 is missed. PostgreSQL used 0.67 cores before and 0.61 after at the lower rate, and
1.57 and 1.74 at the higher: seals are cheaper, but now follow one another without a pause.

## Where the time goes now

| step, in µs, at 300 writes a second | p50 | p99 |
|---|---|---|
| Waiting for the seal before | 60 | 1,634 |
| The heartbeat's commit and the look, in one round trip | 1,122 | 2,072 |
| Waiting for the stream | 10 | 694 |
| Waiting for commits to be visible | 0 | 0 |
| Making the batch | 132 | 572 |
| Raft, until it is applied: one node | 925 | 2,053 |
| The same with three nodes | 1,951 | 3,548 |

Before, the look was a second round trip of over a millisecond, and the sealer then rested for as long as it
had taken. With the look cheap, the short cut for a quiet server went too, and with it one planted bug.

## Raft

A mirror is derived data, so its log need not be synced for the data's sake. But not syncing saved only 0.3 ms
with one node and 0.5 ms with three. The rest of that step is hand-overs between threads, the followers' replies
and RocksDB. And after a loss of power, a node that has forgotten what it acknowledged can help elect a leader
that lacks it. The sync stays.

One writer with followers of its log would save the difference between one node and three, about 1 ms, and
perhaps 0.4 ms of hand-overs. It was not built, so that is an estimate. Sites would then be ahead of every
follower at a failover, and each would need a new history or a comparison of every table, where today it needs neither.

Closer frames gained 0.2 to 0.4 ms at the median and nothing clear at p99. Each costs every cache a wake-up, which was not
measured at a large site, so they stay 2 ms apart.

A lone node stepped down after a pause of 1.5 s, because Ratis takes any pause longer than its wait after stepping down
as a sign that another may lead. The new stream then decoded the WAL again from the oldest open transaction. With
one member that limit is now endless.

## On separate machines

There the round trip to PostgreSQL is most of a seal, and the read waited for up to four of them: the rest of the seal before, its own heartbeat, and two more
whenever a streamed commit was not yet visible. That happened to over a tenth of seals at 3,000 writes a second, as a group commit wakes its members later than its leader. The
sealer then also rested for as long as that look had taken, and every 250 ms it asked after the slot.

| change | |
|---|---|
| Heartbeats take turns on two connections | None waits for the one before. Each connection has its own tripwires, so a change costs one more hash. |
| The heartbeat leaves with the look that gives the write's token | It reaches PostgreSQL just after that look, and so nearly always covers the token. If not, another follows. |
| An invisible commit waits for the next heartbeat's snapshot | That is already on its way. |
| Rest only after 300 ms spent on the catalog, and ask after the slot only while no seal closes | |

The first change alone did not show, at 14.4 / 34 ms against 13.1 / 45, in runs between which the round trip itself grew from 3.2 to 4.7 ms. Together, with one home node, 24,000 reads and 1,500 writes a second,
a site 80 ms away with 1% loss, and runs of 20 s in turn:

| build | read after its own write, p50 / p99 in ms | all reads over 5 ms |
|---|---|---|
| Before | 6.6 / 16.3 | 0.26% |
| **After** | **3.8 / 9.4** | **0.09%** |

Later the network had slowed to 4.3 ms, with a p99 of 11, and home's machine lost a quarter of its time under load. The same pair then gave 12.7 / 39.7 and 10.4 / 29.7, with 0.35 and 0.31% of reads over 5 ms. At 3,000 writes a second,
which filled the pool under both builds, they gave 18.2 / 58 and 11.0 / 31. A last run of the new build, with the network quick again, gave 4.6 / 12.1 and 0.13%.
These are the steps of the first run:

| step, in µs | p50 | p99 |
|---|---|---|
| The heartbeat and its glance, of which the write's own look hides one round trip | 3,441 | 6,742 |
| Waiting for the stream | 11 | 1,153 |
| Waiting for commits to be visible | 0 | 3,172 |
| Making the batch | 302 | 901 |
| Raft, until it is applied | 1,283 | 2,845 |

The heartbeat's sync took PostgreSQL about 1.5 ms there, and the glance 0.9. The target of 3 ms at p99 is missed, and those two and Raft leave no room for it. These were considered and not built:

| option | why not |
|---|---|
| No heartbeat where another commit has passed the token | It saves the sync, but the glance must then wait for that commit to arrive, which costs a round trip. |
| One connection, pipelined | The driver cannot send before it has read the last reply. |
| Send the frame before Raft has it | It saves about 1.3 ms with one node. A new leader would seal the same commits differently, so a site that is ahead would have to drop its rows at every failover. |

Two heartbeats can enter the WAL in either order, and one can predate a reading of the catalog. Both are planted bugs now. The simulator missed the second until
its store also judged that a seal's catalog is not newer than its rows.

## Taking the seal off the path

With three home nodes 2 to 3 ms apart, Raft's round alone is as long as the target. Reads after their own write are 0.2% of the workloads' reads, so they alone also miss the target of 0.1% over 5 ms.
These were thought through, and none was built:

| option | why not |
|---|---|
| Hold the write's reply at home until it is sealed | It meets both targets, by moving the same wait into the write. |
| Lay the write's own rows over the site's snapshot | That state may never have existed, since it lacks the commits just before. |
| Send the writer's cache the batch before Raft has it, to lay over its rows for waiting reads only | It is right whatever Raft does, since PostgreSQL had that state. It needs a second way to read rows, and would leave the 9 ms of one home node, less Raft's 3. |
| Send it each commit as it is decoded | The same, and it would serve commits that PostgreSQL does not show yet. |
| Have a new leader close the old one's heartbeats, so that a site may be ahead of Raft | Nobody can say afterwards whether the catalog stood still at each of them. |

With one home node and PostgreSQL on machines of four cores, 2 ms apart, and a cache at 24,000 reads a second, each row is two runs of 20 s, in this order:

| build | read after its own write, p50 and p99 in ms | p99 of all reads | over 5 ms |
|---|---|---|---|
| de6a5f90 | 4.5 and 14.3; 5.0 and 16.6 | 2.0; 1.6 | 0.15%; 0.24% |
| 0b37b573 | 4.8 and 13.0; 4.8 and 13.1 | 1.4; 1.1 | 0.16%; 0.17% |
| de6a5f90 | 4.4 and 13.3; 4.5 and 14.5 | 1.7; 1.2 | 0.16%; 0.15% |

Both kinds of p99 were a little higher in the later build, by about as much as they differ between its own runs. We did not look for a cause.
