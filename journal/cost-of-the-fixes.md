# What the fixes of wrong answers and lost writes cost

Many of those fixes deleted a shortcut, so we timed the release before them, c7923c7b, against 454b9328, which has most of them. The two ran in turn, three times each, on an otherwise idle
machine with 32 cores of an AMD EPYC and PostgreSQL 18. Every run is below, in its order.

| Measure | Before | After |
|---|---|---|
| Reads a second with p99 under 5 ms, travel workload, four cores | 114,834; 133,698; 152,496 | 127,251; 140,785; 160,477 |
| A read by key, ms | 0.085; 0.072; 0.076 | 0.109; 0.067; 0.071 |
| An `UPDATE` by key, ms | 90.1; 89.6; 90.0 | 93.6; 92.6; 90.4 |
| A read that is passed through, ms | 88.1; 86.9; 85.1 | 89.3; 86.9; 87.1 |
| That read between `BEGIN` and `COMMIT`, ms | 87.4; 87.4; 87.5 | 172.9; 169.6; 171.1 |
| Two reads in a read-only `REPEATABLE READ` transaction, ms | 0.29; 0.29; 0.28 | 256.9; 258.0; 255.1 |

The first row is `SCALE=0.05 HOLD_SECONDS=6 ROUNDS=1 WORKLOADS=fernway SYSTEMS=tidemark bench/scripts/compare rate`, and every answer was found right. The rest are `pgbench`'s means, by
[the usual method](figures-before-0.3.0.md#round-trips).

- The rate rose from run to run for both commits, by far more than they differ. So the fixes cost nothing there that this can show, and we claim no gain. The manual's figure stands.
- A write takes up to 3.5 ms more. It now waits for its neighbour to hear of it, but we did not measure the causes apart.
- A transaction that PostgreSQL holds pays a round trip for its end, since only PostgreSQL may confirm a commit.
- `REPEATABLE READ` pays a round trip for each query, which is the largest cost by far.

Not measured: the pool's discarding of plans between roles, the look before a passed-through query when PostgreSQL is the bottleneck, reads with tokens under the shared token, a lone built-in replica's second sync, and repairs that compare every row.

## After the next fixes

The same comparison, of c7923c7b against 1f5891e3. That commit also proves each passed-through query before its commit, and looks for roles and partitions that came and went. Each `pgbench` figure is the second of two runs.

| Measure | Before | After |
|---|---|---|
| Reads a second with p99 under 5 ms | 144,717; 156,812; 157,088 | 111,431; 144,844; 100,717 |
| At half that rate, the share of reads over 5 ms | 0.007%; 0.013%; 0.009% | 0.062%; 0.039%; 0.082% |
| A read by key, ms | 0.083; 0.073; 0.065 | 0.058; 0.064; 0.056 |
| An `UPDATE` by key, ms | 92.3; 91.6; 91.6 | 96.0; 98.2; 99.5 |
| A read that is passed through, ms | 86.6; 86.3; 87.0 | 87.9; 89.7; 89.2 |
| That read between `BEGIN` and `COMMIT`, ms | 87.7; 86.5; 87.0 | 173.5; 171.4; 169.5 |
| Two reads in a read-only `REPEATABLE READ` transaction, ms | 0.36; 0.34; 0.32 | 258.1; 258.9; 255.1 |

- **The rate is lower in each of the three pairs, by 8 to 36%,** and the median by 29%. Slow reads at half the rate are several times as common. The first run after the fixes waited for its host's processors, but the third did not. We did not
  look for the cause. A read by key is no slower, so it is probably in the tail: [the change for bulk updates](bug-first-bulk-update-refused-reads.md) is the first thing to time by itself.
- A write takes 4 to 8 ms more than in the release, and a read that is passed through 1 to 3 ms. Some of the first may be the round trip that now describes each write when a session prepares it, which a run of 3 s does not spread far.

## After logins began to ask PostgreSQL

The same comparison, of c7923c7b against ec476339. There every login waits for PostgreSQL's word, and a site checks more of what it assumes of a query's names. The passed read is now one with `FOR SHARE`. Since that locks a row, the release
also paid for its commit, so the row with `BEGIN` cannot be compared with those above.

| Measure | Before | After |
|---|---|---|
| Reads a second with p99 under 5 ms | 144,916; 133,785; 117,271 | 111,430; 160,538; 105,821 |
| At half that rate, the share of reads over 5 ms | 0.032%; 0.049%; 0.037% | 0.047%; 1.313%; 0.085% |
| A read by key, ms | 0.077; 0.069; 0.069 | 0.074; 0.088; 0.066 |
| An `UPDATE` by key, ms | 90.0; 88.8; 89.4 | 99.8; 99.3; 99.9 |
| A read that is passed through, ms | 86.8; 86.4; 85.4 | 89.0; 89.4; 91.4 |
| That read between `BEGIN` and `COMMIT`, ms | 170.1; 168.7; 170.0 | 173.0; 178.4; 180.3 |
| Two reads in a read-only `REPEATABLE READ` transaction, ms | 0.30; 0.28; 0.28 | 257.4; 256.7; 258.4 |
| A new connection and one read by key (`pgbench -C -c 1`), ms | 0.77; 0.70; 0.75 | 86.2; 86.5; 86.9 |

- The rate is 23% lower, 20% higher and 10% lower in the three pairs, and the median is 17% lower. The runs of one commit differ by more than that. Slow reads at half the rate are more common in each pair, and in the second by far.
- **A login costs a round trip.** An application that opens a connection for each request pays it each time, and needs a pool.
- A write takes 10 to 11 ms more than in the release. A reply now waits up to 10 ms for the other caches of its own site, which may be that, but we did not measure the causes apart.

## After errors were held

We looked for the 17 to 29% in two ways, with c7923c7b against e795c5fc, and found no cost in the code that answers a read.

The first was the same search, with 1,500 writes a second of which none failed and none was a batch, though the tables now have more indexes. No answer was wrong.

| Measure | Before | After |
|---|---|---|
| Reads a second with p99 under 5 ms | 98,384; 118,597; 141,416 | 145,645; 138,372; 124,721 |
| At half that rate, the share of reads over 5 ms | 0.04%; 4.38%; 0.03% | 0.14%; 0.99%; 0.09% |
| Seconds that the machine waited for its host's processors | 32; 50; 0.4 | 5.6; 0.4; 5.7 |

In the two undisturbed runs the rates differ by 2%. One commit's runs differ by up to 44%, and the search moves in steps of 5% that one bad second decides. Three such pairs cannot show a loss of 17%, so the earlier medians may have been chance.

The second was a profile of both caches at once, each at 40,000 reads a second for 20 s, on a machine that was overloaded with other work. The event loops had 12,704 samples before and 13,168 after, which is 3.7% more. The kernel's `sendto`, which
is the same code for both, had 7% more, and the cache's own read 4% more. No method that is new had 1%. The tracking of reads that a transaction may overwrite had 11 samples, though this load has no reads inside transactions.

The share of slow reads at half the rate is still higher in two pairs of three, and that is not explained.
