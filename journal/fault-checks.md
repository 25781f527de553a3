# Judging a real cluster from the outside

## The problem

The simulator does not run Ratis, RocksDB, QUIC, TLS or the PostgreSQL protocol, and it reads the
order of commits from the durable log. A check of real processes has only what clients see. It was
written from the brief and the manual, apart from the product, and shares no code with it.

## Replay at the labels, not a search for cycles

| Option | Verdict |
|---|---|
| Infer a dependency graph from lists that only grow, and look for cycles | Reasoned, not built. It needs no timestamps, but it cannot judge a join, a sum or a `LIMIT`, and says nothing of labels. |
| Keep invariants, such as a constant total | Reasoned, not built. A stale but consistent result passes. |
| **Run the commits on a model in timestamp order, and each read at its label** | Chosen. The labels are part of the promise, so nothing needs inferring, and any query can be judged exactly. Lost update and write skew need no rules of their own. |

A label that is too low goes with the right rows for that label, so separate rules hold each label
against the token, the bound and the recovered watermark. All clients run in one process and share
its elapsed-time clock, so skewed nodes cannot confuse those rules.

## Writes whose outcome is unknown

A client that lost its answer never learns the commit timestamp, and the replay needs it.

| Option | Verdict |
|---|---|
| Stop judging the rows that such a write touched | Reasoned. Bulk writes and joins spread the doubt over everything, just when faults make judging matter. |
| A counter row that each write raises and records | Reasoned. It gives the order, but makes all writes conflict, which hides the races that we are looking for. |
| **A receipt row for each write, and a set of possible worlds** | Chosen. |

Auditors keep reading the receipts of open writes, so each such write has a label at which it was
absent and one at which it was present. Between the two, the judge keeps every state that some order
of those writes gives, and drops the states that a read contradicts. It gives up, and fails the run,
above 2,000 states; no run has come to that. The receipt is an upsert that counts, so a write applied
twice shows as a 2 and not as a key error.

One trap in the driver: pgjdbc puts a Sync into the middle of a pipeline before a prepared query whose
rows have no bounded size, which would split a transaction from its receipt. `sum` gives a `numeric`,
so the check casts it. This came from thinking about the driver, not from a failed run.

## What it found

| Found | Cause | Mended by |
|---|---|---|
| A transaction sent whole got `40001`: once in the first 20 s run, 4 times in the next of 220 s | With the catalog behind the token, the session stopped looking ahead, and sent the transaction in parts | Waiting for the catalog |
| Statements waited 5.4 to 7.7 s at nodes that had just started: 13 times in three runs | The wait for the catalog and the wait for home each had their own allowance | One allowance for a statement |

Both were in the session layer, which the simulator does not run. No run of the unplanted code gave a
wrong result, a label too low, or a lost or repeated write.

## Planted bugs

The patches in `simulator/planted/`, one run each with seed 1, on a cluster with one far site at
250 ms and two caches a site. Each run drew only from faults likely to expose its bug.

| Bug | Run | Broken, and how often |
|---|---|---|
| `token-ignored` | A | Token 8,570 |
| `cached-reads-not-validated` | A | Serializable 4 |
| `missed-phantom` | A | Result at its label 849; serializable 11 |
| `old-row-ignored` | A | Result at its label 108; serializable 2 |
| `fill-not-checked` | A | Result at its label 9 |
| `stale-probe` | B | Staleness 270 |
| `gap-not-checked` | B | Result at its label 1,877; serializable 2 |
| `confirm-before-durable` | C | Saved 14; result at its label 674; serializable 23 |
| `retry-runs-again` | C | At most once 3; failed write committed 2; result at its label 22; serializable 2 |
| `deposed-leader-vouches` | C | **Missed** |

A: one replica, 20 s of `cut-site,stall-log,lag-partition`. B: one replica, 30 s of
`cut-site,stall-log,pause-relay,cut-relay,pause-cache`. C: three replicas, 35 s of
`cut-leader,pause-leader,cut-site`.

The miss has a likely reason, not proved. The bug needs a replica that still believes that it leads
while caches can reach it and another replica commits. `fault cut` cuts it from the caches too, and
Ratis makes a leader step down after 450 ms without a majority. The simulator's stand-in for Raft lets
a deposed leader linger, and catches it.
