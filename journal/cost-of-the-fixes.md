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
[the manual's method](../docs/performance.md#what-leaves-the-site).

- The rate rose from run to run for both commits, by far more than they differ. So the fixes cost nothing there that this can show, and we claim no gain. The manual's figure stands.
- A write takes up to 3.5 ms more. It now waits for its neighbour to hear of it, but we did not measure the causes apart.
- A transaction that PostgreSQL holds pays a round trip for its end, since only PostgreSQL may confirm a commit.
- `REPEATABLE READ` pays a round trip for each query, which is the largest cost by far.

Not measured: the pool's discarding of plans between roles, the look before a passed-through query when PostgreSQL is the bottleneck, reads with tokens under the shared token, a lone built-in replica's second sync, and repairs that compare every row.
