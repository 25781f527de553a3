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

**What to try next.** Find the shortcuts for the shared token that hold whatever others have committed.

## A rule that the fault check lost

`tidemark check` held that a write which is sent whole never gets `40001`. In front of PostgreSQL that is no longer true, since such a write may rest on its session's earlier read. The first replacement excused it after any read at that node. Now the node must have read a shelf that the write changes and missed a commit there, and at most one write in 40 may be refused so. The stricter rule failed one run of six at once: a home node that had just woken refused `amount = amount + 4` with `40001`. We took it to have had no fresh catalog to read the statement by, and such a refusal is now `53000`, like any other for want of an answer. The rule is still looser than it should be: the history names no sessions, so a needless refusal can hide behind another session's read. A reviewer judged that mostly the bound of one in 40 binds.

The check now also allows no `40001` in a session that has read nothing. Most of its writers have soon read every shelf, so the bound of one in 40 still does most of the work.

The rule about the shelf was [eased](bug-refusal-of-an-untouched-row.md) for one write in 200 after a total or a join.

## After the comparison became lazy

We ran the same command before and after [that change](bug-busy-reads-were-slow.md), alternately. The second commit also had other fixes, among them those of tokens.

| | Before | After |
|---|---|---|
| Median read, ms | 8.5, 8.1, 6.3 | 26.1, 6.5, 6.1 |
| p99, ms | 109, 111, 104 | 2,212, 27, 24 |
| Reads that left the site | 18.5%, 17.0%, 17.8% | 0.08%, 0.13%, 0.09% |
| Writes that got `40001` | 26, 39, 24 | 22, 24, 17 |
| Median write, ms | 95, 95, 93 | 203, 120, 120 |
| The cache's cores | 5.1, 5.1, 4.9 | 5.8, 5.1, 5.0 |
| PostgreSQL's cores | 6.0, 5.5, 5.4 | 2.1, 1.8, 1.8 |

We do not know why the first run fell 2 s behind. Writes are probably slower because searches now stay in the site, so that more reads are in doubt at each write. The benchmark's connections read the rows that they then write blindly, so some refusals are right. We did not count how many.

The tester's page of 60 rows now takes 32, 88 and 223 µs, and the busiest runs at 14,676 a second. That is one run on a busy machine, made before the allowance for a burst of comparisons grew from 0.5 to 8 MB. What is left is probably the second read. That allowance lost writes and [was deleted](bug-busy-reads-were-slow.md), so these figures no longer hold.

## Without the allowance

We then ran the same command against 0.3.0 again, alternately. No answer was wrong in any run.

| | 0.3.0 | Now |
|---|---|---|
| Median read, ms | 0.23, 0.25, 0.24 | 10.2, 6.5, 7.7 |
| p99, ms | 2.4, 2.5, 2.5 | 1,294, 74, 31 |
| Reads that left the site | None | 0.14%, 0.20%, 0.21% |
| Writes that got `40001` | None | 29, 32, 33 |
| Median write, ms | 84, 84, 84 | 176, 117, 115 |

This is the third series whose first run of the new code fell over a second behind. We had blamed the host's processors, but one run of the old code waited longer for them here and did not suffer. The slow run seems to have begun with a backlog from its warm-up, since it answered 44,760 reads a second. We have not found why.

## With writes in doubt held back, and the stricter lease

The same command, three times each and alternately. No answer was wrong, and in the last run the benchmark could not judge 237.

| | 0.3.0 | Now |
|---|---|---|
| Median read, ms | 0.24, 0.25, 0.23 | 18.3, 7.6, 5.7 |
| p99, ms | 2.9, 2.8, 2.6 | 1,286, 403, 24 |
| Reads that left the site | None | 0.11%, 0.15%, 0.20% |
| Writes that got `40001` | None | 22, 26, 33 |
| Median write, ms | 85, 85, 84 | 170, 128, 119 |

Both slow runs answered more reads a second than fell due, 44,577 and 41,683, so both were working off a backlog from the warm-up. The runs differ too much to show any cost of these fixes. With one cache and no fault, this load hardly meets them.

## With commits held until PostgreSQL has answered

The same command, three times each and alternately, on `b846548b`. No answer was wrong or in doubt.

| | 0.3.0 | Now |
|---|---|---|
| Median read, ms | 0.28, 0.24, 0.24 | 9.3, 10.1, 11.7 |
| p99, ms | 4.1, 2.7, 2.6 | 393, 1,319, 1,655 |
| Reads that left the site | None | 0.15%, 0.09%, 0.08% |
| Writes that got `40001` | None | 26, 19, 22 |
| Median write, ms | 86, 84, 84 | 123, 172, 173 |

All three runs were working off a backlog, which is worse than any earlier series. A cache that is at its limit hides what a single fix costs, so we also compared `57767543` with `b846548b` at 10,000 reads a second.

| | Before these fixes | After |
|---|---|---|
| Median read, ms | 3.1, 3.3, 3.1 | 3.1, 3.4, 3.8 |
| p99, ms | 93, 93, 93 | 93, 93, 95 |
| Reads that left the site | 11.6%, 12.2%, 11.3% | 12.3%, 12.0%, 12.6% |
| Median write, ms | 88.6, 88.1, 88.6 | 87.6, 88.6, 89.1 |

The held commit's round trips to PostgreSQL do not show here, where PostgreSQL is on the same machine. We did not measure what they cost a pool that is short of connections, nor find out why more reads leave the site at the lower rate.

## With a query's own commit held

The same command, three times each and alternately, on `cdd87b77` and at both rates. No answer was wrong. One run at 40,000 had 208 answers in doubt, which we did not look into.

| | 0.3.0 at 40,000 | Now at 40,000 | 0.3.0 at 10,000 | Now at 10,000 |
|---|---|---|---|---|
| Median read, ms | 0.24, 0.22, 0.23 | 7.3, 7.9, 10.2 | 0.26, 0.26, 0.26 | 3.6, 4.3, 3.7 |
| p99, ms | 2.5, 2.5, 2.6 | 27, 72, 1,425 | 4.7, 4.7, 4.6 | 94, 96, 95 |
| Reads that left the site | None | 0.23%, 0.12%, 0.07% | None | 13.0%, 12.0%, 12.3% |
| Writes that got `40001` | None | 34, 23, 13 | None | 22, 21, 17 |
| Median write, ms | 84, 84, 84 | 116, 120, 176 | 84, 84, 84 | 89, 90, 90 |

These lie within the spread of the earlier series. This load sends no simple queries with their own commit and reads no views, so it hardly meets the newest fixes.
