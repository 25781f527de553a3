# What the fixes for stale reads cost

Two fixes touch every read: [no read passes its role's write](no-read-passes-a-write.md), and [a write must be proved independent](proving-writes-independent.md) of its session's stale reads. We timed them together against release 0.3.0, alternately, on a machine of 32 cores that ran nothing else:

```sh
POSTGRES=1 SCALE=0.05 SITES=eu=80 NODES=1 bench/scripts/standard --no-tokens --writes-at-sites \
    --write-rate 400 --read-rate 40000 --warm-up 20 --duration 12
```

| | 0.3.0 | The first version of both |
|---|---|---|
| Median read, ms | 0.24, 0.22, 0.22 | 6.02, 5.34, 5.66 |
| p99, ms | 2.91, 2.54, 2.50 | 101, 100, 100 |
| p99 of local reads, ms | The same | 19.8, 16.3, 16.5 |
| Reads that left the site | 0 | 17.4%, 18.0%, 18.4% |
| Writes that got `40001` | 0 | 91, 89, 105 |
| The cache's cores | 2.9, 2.6, 2.5 | 4.7, 4.3, 4.5 |
| Cores of the database and home | 1.8, 1.7, 1.5 | 5.5, 4.8, 5.2 |

No answer was wrong. We did not time either fix by itself. The median and the local p99 are close to what [the plain rule for the shared token](shared-token.md) cost when it was first tried. The reads that leave are probably those of queries that have caused a `40001`, which then wait for fresh data.

The second version, which refuses fewer writes, had medians of 122, 7.0 and 7.2 ms, a p99 of 2,023, 115 and 105 ms, and 48, 31 and 30 refusals. The release then had 0.45, 0.27 and 0.23 ms, and 5.9, 3.0 and 2.3 ms. In the first run of each, the machine's processors were kept waiting by its host. That version still asked a pool's other connections, which was taken out afterwards and not timed again.

A tester also measured sessions that never write, on a busy machine. A page of 60 rows took 41, 62 and 63 µs of the cache's processor on 0.3.0, with 0, 20 and 2,000 of its table's rows changing each second. It now took 73, 564 and 2,508 µs.

**Why they stay.** The release silently lost 19 of 20 increments under Django's defaults. A slow read and a refused write are both seen, and lose nothing.

**What to try next.** Compare a read with newer rows only once a write names its table. End a query's wait for fresh data sooner. Then find the shortcuts for the shared token that hold whatever others have committed.

## A rule that the fault check lost

`tidemark check` held that a write which is sent whole never gets `40001`. In front of PostgreSQL that is no longer true, since such a write may rest on its session's earlier read. The first replacement excused it after any read at that node. Now the node must have read a shelf that the write changes and missed a commit there, and at most one write in 40 may be refused so. The stricter rule failed one run of six at once: a home node that had just woken refused `amount = amount + 4` with `40001`. We took it to have had no fresh catalog to read the statement by, and such a refusal is now `53000`, like any other for want of an answer. The rule is still looser than it should be: the history names no sessions, so a needless refusal can hide behind another session's read. A reviewer judged that mostly the bound of one in 40 binds.

## A retry that was refused again

`GeneratedSavesTest` failed in one of five runs, while the machine was overloaded. Seed 64 reads, in a transaction, a row that home has just deleted, and then upserts it. It got `40001` as it should, and then again on its one retry. We have not found the cause. Our guess is that the second look at the row ran out of time. The test still allows one retry, since more would hide a needless refusal.
