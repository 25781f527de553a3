# Simulating the sessions, the pool and the mirror

## The problem

The simulator ran none of the code in front of PostgreSQL, and all of the last release's wrong answers were there. Tests
against a real server meet a few faults a minute and cannot repeat one.

## Design

The options were weighed by reasoning. Only the chosen ones were built.

**The mirror blocks, and stays that way.** It is written with threads and JDBC. Rewriting it as state machines would have
changed 6,000 lines to suit a test. Instead each of its threads keeps a stack of its own but runs only inside one event of the
simulated world, which waits until the thread blocks again (`Baton`). The price is one rule: such code waits only through
its `Machine`, and never while it holds a lock. `ArchitectureTest` bans the clock, `Thread` and `Object.wait` there. Virtual
threads on a scheduler of our own would have needed no rule for untimed waits, but they need the JDK's internals, and a
monitor wakes them from another thread. The store's intake still waits on a monitor at 16 batches, so the simulator gives the
mirror no turn while six are unapplied.

**The model sits below JDBC and the socket.** Faking `Lookout`, `Copier` and `Dialler` would have been less code, but those
are where the judgements are. So the shipped classes send their real SQL, and the model knows it by its text. A query that it
does not know fails the run. One loose match cost me a false alarm: the model took a new query about rewritten rows for an
older one, and 17 seeds in 120 seemed to serve wrong rows. Two things are replaced and not run (`Feed`): the thirty queries
that read the catalog, with the tripwires and the publication's keeper, and the threads of the stream and the heartbeats.
The stream's messages are real `pgoutput`, and go through the shipped decoder.

**The model does not use our SQL engine,** since a bug there would be in both answers. It has eight queries and three kinds
of write over three tables of eight keys. Edits take effect at their commit, so there are no row locks, and a migration
waits for writers. Commits enter the WAL before they are visible, in the same order; `--sealing` covers other orders.

**The truth is a list of states.** A failover that loses commits adds the older state again. A read must equal some state
from its floor on, and the floor comes from the session's own commits and reads, the tokens that it was handed, its
notifications and its bound on staleness. Every write has a number of its own, so the model knows whether it committed
whatever its client was told. Clients send only the protocol's bytes, and the session stack was restructured under them
twice with only an import to change.

| Drawn from the seed | Range |
|---|---|
| Cluster | One or three home nodes, one or two caches at 2 to 250 ms, a pool of 2 to 16, PostgreSQL with or without a standby |
| Sessions | Simple, unnamed and prepared statements; pipelines; chained commits; snapshots; strong reads; a tenant set by `SET`, `SET LOCAL` or a stable function; a lock taken in a function; `LISTEN`; carried tokens |
| Migrations, up to three in a transaction with writes between | Columns added, dropped, renamed, swapped and retyped; `VACUUM FULL`; `TRUNCATE`; indexes; a trigger; partitions replaced and attached again; tables unpublished, made again or swapped |
| Faults | Connections broken, also at a commit; PostgreSQL restarted, losing power, failing over with the old primary alive, or going back; a lost slot; a stalled stream, or one that cannot go on; nodes killed, paused and cut off; packet loss |

It has one role, so it says nothing of rights or logins. It has no cursors, savepoints, `COPY`, cancel requests, keyless
tables or drafts of large transactions.

## Bugs that it found

| Bug | Broke | About one seed in |
|---|---|---|
| A purge found a dropped partition's rows just after the seal had decided that the table had nothing to store. The deletions were lost, the partition's number was forgotten, and **its rows were served again** | `RESULT_MATCHES_LABEL` | 1,300 |
| An update that left out a large value moved its row to a page that a repair had read already. Since rows are counted and no longer swept, it was never compared, and **a value that the stream had missed was served** | `RESULT_MATCHES_LABEL` | 6,000 |
| While home made a new slot, the sites' catalog was empty, and so "proved" that a user's function with a built-in name only read. **A commit was reported as `72000` or `08006`** | `ERROR_MEANS_NOT_COMMITTED` | 150 |
| After a synchronous failover a session that had never been handed a token got `22023`. Its token, or its role's, lay in WAL that the standby never got | `ERROR_HAS_CAUSE` | 60 |
| Word of a lost connection waited behind rows whose token was being asked of the dead server | `ANSWER_IN_TIME` | 300 |
| Home's own connections took 15 s to find a dead machine. Until then no seal closed, and each statement waited for the pool's look once or twice, though PostgreSQL was back | `ANSWER_IN_TIME` | 1,500 |

All six are mended. The last has new keepalives, which have been seen to work only in the model.

## What it showed and was not mended then

The first two [have been since](bug-stalled-statement-excused.md).

- **Two faults can take a statement past 5 s.** A site learns at 4 s that home is alive, and then waits out a second silence
  in full. Or PostgreSQL's death takes 4 s to find, and the word of it is lost once. The check allows 10 s to a statement
  that has met two faults, and counts those that need it.
- **So can one, rarely.** A statement that has waited a second, for the log or for the pool, is sent just as PostgreSQL loses
  power. That is about one seed in 5,000, and such a seed still fails.
- A token that a client hands in after a synchronous failover can get `22023`, until the new primary's WAL has passed it.
- A connection that is ended between a `ROLLBACK`'s reply and its `Sync` can get `08007`, if its transaction had written.
- By reading, a site's proof that a query is harmless trusts a catalog however stale it is. Two mends were weighed, and neither was built. Having home
  confirm such a proof would add a look at PostgreSQL to the reads that fall back, just when it is overloaded. Distrusting it would give `08007` for
  every plain read of a site that is cut off.

## Checks that were wrong

- I made a read wait for the whole commit of another session's write. The shared token promises only the same result as with
  that write applied, and only among sessions that have been handed no token.
- I held logins to 5 s, which is promised only of statements.
- The model failed over twice within 40 ms, and let the new primary die while the old one ran on. Home cannot know of a
  successor that it has never reached, which the guarantees except. A promotion also ended the standby's connections, which a
  real one does not.
- I demanded one set of columns throughout a snapshot. PostgreSQL's snapshots do not hold the catalog still either.

## The loop of falling back

`--falling-back` gives PostgreSQL two to four cores on which its processes take turns, and a WAL sender that needs a quarter
of one. 200 clients want three times as many reads as it could answer. Then the stream or the leading home node stalls for
3 s. Five seconds later, 99% of a second's reads must be answered in the site again. The unit test in the pool has a model
of the sites; this runs the real ones, with the tunnel and the mirror.

Seeds 1 to 30 pass. With the limit on reads taken out, 12 of them fail, so the loop is there to be found.

## Planted bugs

Each patch of `testing/simulator/planted/` that starts with `postgres-` or `falling-back-`, with the first seed that failed.
The first twelve are faults of the last release.

| Bug | Seed | Caught by |
|---|---|---|
| `rolled-back-rows` | 2 | `RESULT_MATCHES_LABEL` |
| `stable-function-trusted` | 2 | `SESSION_IS_ITS_OWN` |
| `hidden-lock` | 2 | `SESSION_IS_ITS_OWN` |
| `empty-setting-passes` | 2 | `SESSION_IS_ITS_OWN` |
| `lost-commit-without-token` | 6 | `LABEL_COVERS_TOKEN` |
| `stream-retried-for-ever` | 9 | `SERVICE_RETURNS` |
| `chained-commit-without-token` | 11 | `SHARED_TOKEN_COVERS_WRITES` |
| `notification-without-token` | 21 | `LABEL_COVERS_TOKEN` |
| `new-trigger-unseen` | 30, on `2c58f922` | `SHARED_TOKEN_COVERS_WRITES` |
| `harmless-by-name` | 40 | `ERROR_MEANS_NOT_COMMITTED` |
| `position-of-any-server` | 129 | `LABEL_COVERS_TOKEN` |
| `old-primary-used` | 214 | `STALENESS_BOUND` |
| `rewrite-unnoticed` | 1 | `RESULT_MATCHES_LABEL` |
| `falling-back-without-limit` | 2 | `SERVICE_RETURNS` |
| `copy-overwrites-stream` | 20 | `RESULT_MATCHES_LABEL` |
| `own-token-doubted` | 97 | `ERROR_HAS_CAUSE` |
| `empty-catalog-proves`, since deleted with its code | 139 | `ERROR_MEANS_NOT_COMMITTED` |
| `lost-read-in-doubt` | 6 | `ERROR_HAS_CAUSE` |
| `purge-lost` | 306 | `RESULT_MATCHES_LABEL` |
| `moved-row-not-compared` | 4,298, before it was mended | `RESULT_MATCHES_LABEL` |

The seeds are of `61ed15c6`, or of `3f071e89` for `lost-commit-without-token`. On the latter, five minutes of seeds caught
neither `new-trigger-unseen` nor `moved-row-not-compared`, so `try` may well miss those two. The word that waited behind rows
was planted too and never caught again, so that patch is not kept.

The last release's other faults need what the model lacks: roles, time zones, or PostgreSQL's own refusals of a statement.

## Cost

A seed is about 9 simulated seconds, with 800 requests, 50 migrations and 5 faults. Seeds 1 to 6,000 on `61ed15c6` took
eight minutes on eight threads of a busy machine. Two failed: the moved row, and a statement that PostgreSQL's loss of power
took past 5 s. Another 71 of the 4.8M requests were late after several faults. The suite runs 15 seeds and one of the loop,
mostly before the compiler has caught up, which took 51 s on that machine.

Two things made a seed depend on more than itself: the number of cores, by which the mirror sizes its threads, and a semaphore
that all mirrors of a process shared. The moved row did not replay until the first was found.
