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
