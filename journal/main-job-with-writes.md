# The main job for an application that writes

Release 0.3.1 was at least 30 times slower than 0.3.0 for an application that writes at its site. A profile gave two
causes: the old check on stale saves, and each write making all its role's reads wait for the log. This records what is
left after [the check was replaced](stale-saves-by-log-and-probe.md) and the leases between neighbours were deleted. The
second cause is still there.

## The runs

Each pair ran alternately on a machine of 32 cores that did nothing else, in front of PostgreSQL 15. The command is in
[the manual](../docs/performance.md#a-site-that-writes). The warm-up ends once the caches are warm, which was after 15 to
20 s for all but 0.3.1, so some code was still being compiled in the timed part.

| Commit | Median, ms | p99, ms | p99.9, ms | Left the site | Median write, ms | `40001` | `53000` | Cores | Failed in the warm-up |
|---|---|---|---|---|---|---|---|---|---|
| 4094e739 (0.3.1) | 13.6, 12.2, 17.4 | 184, 181, 191 | 206, 203, 222 | 5.6, 5.6, 5.2% | 180, 179, 186 | 856, 837, 753 | 0 | 9.1, 9.0, 9.2 | 2,425, 607, 32,844 |
| 48d84626 | 4.7, 4.8, 5.5 | 20.9, 16.3, 78.3 | 213, 59, 414 | 0.012, 0.011, 0.009% | 159, 159, 160 | 51, 50, 40 | 1, 0, 4 | 7.0, 6.8, 7.5 | 246, 19, 13 |
| a4563a02 (0.3.0) | 4,915, 0.25, 0.25 | 5,177, 4.3, 4.3 | 5,210, 8.1, 8.8 | 0 | 14,156, 156, 156 | 0 | 0 | 4.9, 5.1, 5.2 | 404,119, 0, 0 |
| fa551a1e | 6.9, 4.8, 5.3 | 27.5, 15.0, 16.3 | 62, 22, 23 | 0.008, 0.010, 0.017% | 161, 159, 160 | 41, 47, 70 | 0 | 7.2, 6.8, 7.1 | 28, 19, 18,025 |
| fa551a1e, `reply_wait = 10ms` | 0.29, 0.33, 0.74 | 6.0, 7.6, 17.4 | 64, 46, 59 | 0.020, 0.017, 0.015% | 163, 165, 169 | 92, 75, 65 | 0, 0, 10 | 6.0, 6.2, 6.8 | 7,226, 5,081, 26,926 |
| a4563a02 again | 0.28, 0.26, 0.27 | 4.5, 4.4, 4.7 | 8.7, 8.5, 9.3 | 0 | 157, 156, 157 | 0 | 0 | 5.7, 5.4, 5.4 | 0, 0, 3,650 |
| 516ace22, with the testers' finds mended | 5.2, 4.7, 4.6 | 16.6, 14.5, 14.3 | 24, 20, 19 | 0.010, 0.012, 0.014% | 159, 159, 159 | 46, 54, 64 | 0 | 7.3, 6.8, 6.7 | 20, 8,548, 8,115 |

The host took 1,097 s of processor time from the first run of 0.3.0, so the manual leaves it out. It took 25 to 145 s
from each pair of runs of fa551a1e, against under 10 s elsewhere, and a profiler ran in one cache beside `reply_wait`. So
those two rows err slow. No answer was wrong. Up to 606 answers of a run were in doubt, on 0.3.0 too.

## What each change gains

- **The new check and the deleted leases** were not timed apart. Together they take the p99 from 184 to about 20 ms. The
  old p99 was a trip home, since refusals taught the cache to make searches wait.
- **`reply_wait` by itself** takes the median from 5 ms to 0.3 and about a core off the caches, for 4 to 9 ms on each
  write. That is the mark for sending the changes early, which must get there without holding a confirmation.

## Where the time goes

| Part | Limit, and how we counted it | Measured |
|---|---|---|
| A typical read | 0.009 ms, a bare exchange on loopback | 4.8 ms. About 4.5 of them are the wait for the log, by the difference to `reply_wait`. |
| The slowest 1% | The same | 15 to 28 ms, and 6 to 17 without that wait |
| A typical write | 150 ms, the link | 159 ms, against 156 on 0.3.0 |
| The caches | 0.36 cores, at 9 µs for each read | 7 cores. They are mostly not short of cores, and reads mostly wait. |

In the profiles, 20 to 24% of a cache's samples in Java code were the check's. The samples were 10 ms apart, which gives
about 5 µs for each read and 220 µs for each write. The old check took 1,300 to 3,100 µs for each write. About a third of
a write's share was in one step, which we take to be the decoding of every range of each unresolved search. That now
compares their hashes first. We have
not timed that change by itself, nor a session that reads only quiet rows.

## What is unexplained

- Two of the nine runs had a p99.9 of over 200 ms, with writes of up to 1.4 s and a few `53000`s. Our guess is a queue
  on a busy row whose lock is held for a second trip, which then uses up the benchmark's connections. We have no trace.
- In the warm-up, writes get `53000` because their reads are not resolved within 2 s. A cold cache's log is that far
  behind. On 0.3.0 nothing failed there in four runs of six.
