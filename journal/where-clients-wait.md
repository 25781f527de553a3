# Showing where clients wait

## The problem

The status page ranked statements by calls, over all sites, and added the reads that most often left their site. Writes
were left out of that addition on purpose, since they have to leave. In a real application, an `UPDATE` that caused
over 40% of all waiting therefore never appeared. Nor did logins, or the round trip of a statement that is only prepared.

## What to count

| Option | Outcome |
|---|---|
| Multiply each shape's calls by its latency | Not built. Each statement of a pipeline has the whole pipeline's latency, so a batch of 100 inserts would count 100 times, and pipelining would look worse than the fault that it mends. |
| Give each statement the time since the reply before it | Not built. PostgreSQL's replies come together, so the first statement would get it all, and with pgJDBC that is `BEGIN`. |
| Give a group's wait to the statement that most needed the trip | Built, in `Trips`. That is its first write, or else the read that the site could not run, or else its commit. |

A group that is sent behind an unanswered one costs no round trip, and only the time that it adds. So a session's waits
add up to no more than the time that has passed. The price is that a slow statement which follows a write in one group
is charged to that write. Its own latency still shows it.

Each wait has one of 13 causes, and the cause carries the remedy. A statement may have several: the same `UPDATE` is
prepared, runs in a transaction, and fails in an outage. Sums fade by 1/e in two minutes. A true window would need a
ring of sums for each of 2,000 shapes and 13 causes.

As a check, five `pgbench` scripts ran for 20 s at a site 80 ms from home. A sum that grows evenly for 20 s and is read
2 s later should have kept 0.91 of itself.

| Client | Its own count | Round trips shown | Ratio |
|---|---|---|---|
| Transactions with a write, a read of it and a commit | 267 | 244 for each of the three | 0.91 |
| Pipelines of three writes | 212 | 193, all for the first | 0.91 |
| Reads of a materialized view | 83 | 76 | 0.92 |

## What it costs

A hit adds its time to one more array of its own loop. In a loop that only counts hits, on a busy machine, three
alternating runs took 4.3, 5.6 and 4.9 ns a hit before, and 6.1, 5.8 and 5.3 ns after. Neither allocates.

Every cache reports to the leader each second, and the leader's network is what is scarce with 750 of them. The new
figures were paid for by writing the old ones more tightly. Histograms now carry only the entries that are not zero,
in four bytes each, and the 64 partitions' lags are written in runs, which alone saves 62 bytes when they are equal.
These are `ReportSizeTest`'s reports, in bytes:

| Cache | Before | After |
|---|---|---|
| One of a site's first eight, with 6 shapes | 1,429 | 923 |
| The same with 100 shapes | 5,260 | 3,541 |
| Any other | 317 | 218 |

All caches report their sums by cause, so those are whole. The first eight of a site report the eight shapes with most
waiting among their 24. The others report one shape as before, but now the one with most waiting, since a writer may
use only that cache. In a large site the lower rows are thus lower bounds, and are marked so.

`tidemark.queries` keeps its order and its `rank`, on which programs may rely, and gains `wait_rank`. The row for
logins always comes last there, or a script that connects for each statement would find it the busiest.

## The page's other faults

All but the limit of 10 s were first seen on a running cluster with three home nodes.

- **A new leader called healthy sites missing.** It had had no report yet. For its first 6 s they are now unknown, under
  one warning, and the same holds after a pause. Followers report to each other too.
- **With PostgreSQL down, they stayed missing.** A cache learns who leads from its proofs, and there were none, so it
  reported to the dead leader. A cache that is not ready now asks the home nodes each second, in one byte.
- **Two dead home nodes were not named.** In front of PostgreSQL this had gone, since the last node now leads. In the
  built-in database it remained. The first fix named them once the survivor knew of no leader. It passed its test and
  did nothing on a real cluster, where the survivor goes on naming the dead leader. It now goes by the leader's silence.
- **Reports between followers let in a node that was shut out.** `HomeMembersTest` caught that in the first version.
- **In an outage 5 reads a second showed as 10,** forwarded when sent and refused when they failed. They now count as
  forwarded when answered, and the same count gives the header its reads in PostgreSQL, which it lacked.
- **Times stopped at 10 s.** The buckets now reach 27 hours. The metrics keep theirs, as each is a series.
- **A failover left no trace.** Home nodes keep their last eight changes of leader and primary for a day, in memory.
  They are `events` and not `problems`, since scripts take an empty list of problems for health.
- **A second primary** is a warning for as long as it runs, and **materialized views** and foreign tables are listed.
- **`/v1/node`** blamed the lack of a leader that it had never asked.

## Not counted

The login of a query over HTTP, the time of a forwarded request, and a wait in the site that ends in a cancel.
