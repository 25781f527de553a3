# Judging a real cluster from the outside

## The problem

The simulator does not run Ratis, RocksDB, QUIC, TLS or the PostgreSQL protocol, and it reads the
order of commits from the durable log. A check of real processes has only what clients see. It was
written from the stated promises and the manual, apart from the product, and shares no code with it.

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
so the check casts it. The driver's `flushIfDeadlockRisk` shows this; no run failed by it.

## What it found

| Found | Cause | Mended by |
|---|---|---|
| A transaction sent whole got `40001`: once in the first 20 s run, 4 times in the next of 220 s | With the catalog behind the token, the session stopped looking ahead, and sent the transaction in parts | Waiting for the catalog |
| Statements waited 5.4 to 7.7 s at nodes that had just started: 13 times in three runs | The wait for the catalog and the wait for home each had their own allowance | One allowance for a statement |
| After that, one wait of 5.25 s at a replica that had just started on 2 cores | Probably a cold JVM on top of the 4.5 s allowance | An allowance of 4 s; not run again on those machines |
| With the replicas' disks full, every write waited 4.5 s and got `08007`, never the documented `53000` | The store refused the write without recording an outcome, and a cache repeats a write until it has one. The store's own tests passed, since they ask the store directly. | Recording the refusal. The next run had 1,592 errors that named the disk, and no `08007`. |

The first two were in the session layer, which the simulator does not run. No run of the unplanted code gave a
wrong result, a label too low, or a lost or repeated write.

A recorded refusal takes room on a disk that is full, and the ballast that the replica frees is what
keeps reads going. So only 100,000 are recorded, a bound that was reasoned and not measured. Later
writes get `08007`, with home's last answer in the message.

Seen and not mended: a replica on 2 cores needs 11 to 19 s from its start to serving, and one that
replaced a destroyed replica of a 20,000-row database needed 52 s, 41 of them after it had installed
the snapshot. Of six failovers timed after a kill or a loss of power, leaving out those on an
overloaded machine, four took more than the 1 s aimed at: 1.05 to 1.5 s.

## A check that asked too much

With `--hold-rows=false` the first run failed the rule that most reads be answered in their site:
1,953 of 6,803, or 29%. In that history 29% of reads were a site's first of their query, and 28%
had an answer that had changed since the site last asked, so an ideal cache of results could have
served about 41%. The clients repeat too little for that mode.

The limit, the seed and those clients stay. That one run gets `--reread`, which adds a client that
repeats eight queries. Such a client could make up the half by itself, even if every read with a token
were forwarded, so the usual clients alone must also pass 20%, half of the ideal.

The 41% is a fact of that history, recorded on an overloaded machine where the clients read slowly
while the rows kept changing. On a quieter one the usual clients reached 53%, and all clients 81%.

## Reaching the fast paths

After a round of work on speed, the checker's workload was held against each new path.

| Path | Did the workload reach it? | Now |
|---|---|---|
| Prepared reads taken straight from the bytes | By reading: one statement at a time, never a pipeline | `--wide` pipelines three. pgjdbc shows only the last label, so a `SELECT current_setting` follows each. |
| Patched results | Yes, about 50 a second, which we had guessed it would not. But its join has four shelves and its `LIMIT` keeps eleven, so hardly a row lay beyond the cut-off. | Searches over 40 shelves |
| Bulk statements in pieces and in turn | Never. That needs a statement alone in its transaction, and each had its receipt beside it. | Lone statements |
| Misses at a follower that fails | Yes, but with few faults of followers in the runs that miss often | A run with 1 MB caches and faults of replicas only |
| A replica's own SQL port | Yes | The new clients too |

A receipt cannot ride in a lone statement, so one whose answer is lost stays optional in the replay
until a commit that was sent 20 s later. The worlds grow with the orders of such writes, so three at
most are open. The new clients have their own generator and their own two runs; the four older runs
keep their draws and limits.

Two bugs were planted to see what that bought, with one replica, 20 s and `lag-partition`:

| Bug | Wrong results without `--wide` | With it |
|---|---|---|
| A patch ignores bulk changes to joined ranges | 33 | 926 |
| A bulk statement keeps only its first piece | 0 | 0 at first, then 9,255 |

The first version of `--wide` missed the second bug. A piece is about 16,000 rows, or 62 ranges, and
its statements had at most 10,000 rows in one range. Long `IN` lists and the whole table were added.

The checker has only `bigint` and no NULLs, so patches and pieces were also compared once with
PostgreSQL 18, by a script that is not kept: 28,000 statements from one client, with text keys,
numerics, NULLs in sort keys, and bulk updates that break a check, a unique index or a division.
There were 8,198 patches, and every answer and error code was the same.

None of this found a wrong answer. The simulator found one fault of service, in seed 2050 of 5,000.
Home charged each read of its stored log the most that it might bring, 8 MB for a repair, against a
site's 32 MB a second. After a restart of home, seven lagging partitions got about one repair of a
tiny log every 300 ms, and the site was still 7 s behind 5 s after the last fault. What a read does
not bring is now given back. Only four or five such repairs start at once even so, which by
reasoning makes all 64 partitions take some 5 s at 250 ms.

Recovery was slower than in the run before that work, which had more cores to itself: all three
replicas killed stopped commits for 12.4 and 14.5 s in two runs, against 9.3 s, and a paused relay
took 2.5 and 3.0 s to serve again, against 0.4 s. We have not told the machine's share from the code's.
A follower that is cut off now holds up a far site's misses for up to 1.0 s, against 0.2 s.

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

The `retry-runs-again` run also had two late answers, while the machine was heavily overloaded.

The miss has a likely reason, not proved. The bug needs a replica that still believes that it leads
while caches can reach it and another replica commits. `fault cut` cuts it from the caches too, and
Ratis makes a leader step down after 450 ms without a majority. The simulator's stand-in for Raft lets
a deposed leader linger, and catches it.

## Late answers on a machine that is too small

Before 0.2.0 we ran two of the six checks on 8 cores, half of what they ask for. Both failed, and only on the
5 s bound: five statements of 199,000 took 5.6 to 6.3 s. Those that we looked at went to caches that had been added during the run.
On 4 cores, 13 of 32,000 were late. An independent check on a loaded machine had seen the same at caches that
had just restarted. A node's clock for the bound starts when it reads a statement, so it cannot count the time for which a
starved, cold process leaves it in the socket. That is a guess at the cause: we did not trace it, and changed nothing.

## In front of PostgreSQL, with migrations

The checker had never restarted all of home under tokens in front of PostgreSQL, nor migrated its tables. Doing so found one real fault. Just after such a restart, the pool
ran writes before it knew the offset between WAL positions and timestamps, so their tokens covered nothing: 327 violations. It now runs nothing until it can make a token.

On the last builds, three runs with 61 overlapping faults judged 327,000 results on PostgreSQL 15 and 18, and none was wrong. Separate clients, written from the
promises alone, judged 19,738 reads during migrations under 27 faults, with the same outcome. The machine was loaded to between one and four times its cores.

These are still open:

- With `--migrate`, some errors and answers came after more than 5 s, and the worst after 8.6 s. Counting a site's wait for home against the pool's wait mended the plain case, which had
  taken 6.2 s. The rest seem to be reads that had already waited once when home died.
- A plain `SELECT` can get `08007`, probably when its table is in doubt and so cannot be proved harmless.
- A read-only transaction at `REPEATABLE READ` got `40001` 44 times, when it had to move to PostgreSQL after its rows had changed.
- If the database is named `tidemark`, a restarted cache that has not yet heard from home takes it for the built-in one, and gives that one's errors.
- One run with `--wide --migrate`, at four times the machine's capacity, served only 15% of its reads in the site. It was not repeated.

## After drafts, convoys and shorter seals

Someone who had not written those changes ran `tidemark check` and clients of their own on machines of 8 cores, some thirty times on six builds. The clients covered what no check had: a
promotion with the old primary alive, a restore, rights that change under pooled connections, large transactions under faults, and power cuts of caches with disks.
The last six runs were on 1e3abeaf. Two were `check --migrate`, with 40 faults and 208,000 statements, and the four others judged 165,000 reads and a mirror of drafted rows. None had a wrong row, and
`postgres verify` found the mirror equal wherever it was run.

| Found | What became of it |
|---|---|
| A later statement of an open transaction got its error 5.5 s after it was sent, when home was killed | Mended in 22d0a399. The same seed then passed. |
| A restarted cache ended a session with `57P03`, which the manual does not list for that | Mended in 642bf773. |
| Two stale reads just after `DISCARD ALL` | The client was wrong, since that statement clears the token. |
| One prepared read of another database gave a row from a schema that its present role may not use | PostgreSQL gave the row, and checks that right only as it parses. A probe found no plan carrying it from one session to another. Why this read had it was shown [later](one-deadline.md#three-alarms). |

**The 5 s bound was still broken in one case,** which [one deadline](one-deadline.md) has since mended. A lone home node was paused for 3 s and killed 1.7 s after it woke, during migrations. Six reads of 45,628 had then been waiting for 4.7 s, and
got `72000` after 5.6 s, since a site takes 1.2 s of silence to give home up. The other clients also saw a few replies after 5.2 to 6.5 s under migrations. We did not find out whether those had waited for PostgreSQL's locks.
