# The simulator, and what it found

## The problem

The promises break, if at all, where several rare things meet: a fill in flight during a rejoin, a
retry across a failover. A real cluster tries a few such meetings a minute and cannot repeat one.

## Design

**The truth is a model, not the database.** Comparing a cache with the database at the label would
pass any bug that they share, and they share the executor. Each statement is made up twice, as SQL
and as a Java function over small maps.

**The model must know what committed, including writes whose clients never heard.** Searching over
the possible outcomes grows fast with the number of unknown ones. Asking the store's table of
outcomes trusts the code under test. So each transaction upserts a receipt row, and an extra replica
that never leads shows the receipts in commit order. It is an upsert because a plain insert would
turn a double commit into a harmless duplicate-key error. Receipts would hide the paths that only a
single statement takes, so one "bare" statement may be outstanding at a time.

**Raft is replaced, not run.** Ratis has its own threads and clock. The stand-in is meaner than Ratis:
an isolated leader never steps down by itself.

**Small limits in place of big data.** A bulk change starts at 3 rows in some seeds, and a cache may
have 16 KB. A seed costs about 0.11 s of processor time. Each seed draws at most eight kinds of fault,
so that those strike often.

## Bugs that it found

None was a wrong row from the caches' matching or held rows. All were in errors, deadlines, DDL or
restores. Seeds are not given, as they replay only on the commit that had the bug.

| Bug | Broke | About one seed in |
|---|---|---|
| One "still running" from home gave a write 3.5 s more, though home had finished or been deposed | `ANSWER_IN_TIME` | 80 |
| A read with no token got `22023`, because it shared a refill with one whose token a restore had lost | `ERROR_HAS_CAUSE` | 200 |
| A restore dropped the recorded outcomes, so a write in the backup that was still being retried ran again | `WRITE_APPLIES_ONCE` | 700 |
| A transaction committed though a table that it had read from a cache was dropped between its parts | `SERIALIZABLE` | 700 |
| Fetching ahead used up a site's budget of forwarded reads, so an idle site shed its first client | `SERVICE_RETURNS` | 1,000 |
| A leader without a majority kept reads waiting with "still running" | `ANSWER_IN_TIME` | 1,500 |
| A wiped replica that installed a restored snapshot and won the election at once began the new history below the given timestamp | `STALENESS_BOUND` and others | 2,500 |
| A read on its second try joined a younger read's refill, and waited for that one's deadline | `ANSWER_IN_TIME` | 5,000 |
| A write answered just before a restore ran again from a late copy | `WRITE_APPLIES_ONCE` | Seen once in 18,000 |

With these mended, seeds 1 to 100,000 passed on `fe54467`, and 10,000 more on `8bf419e`.

## Failures that were the simulator's own

These changed the simulator and not the product, so each is listed with its reason.

- It took a backup while the database was down after a restore, which no operator can.
- Slow worker threads went on after "the faults end", and with 200-byte chunks a bulk statement takes
  a second. Home was working through a backlog, which is allowed. Slow workers now end with the other
  faults, and the last checks wait for the backlog; readiness is still checked at four seconds.
- It demanded local hits from caches too small to keep one wide row's result. That is asked only from
  256 KB up.
- It allowed no write more than 5 s, though the promise excepts one that home is still running. The
  exception now holds for 3 s after home last had the write in hand.

## Planted bugs

Seeds 1 to 300 on `50b25ad`, with each patch of `simulator/planted/` applied in turn. The promise is
the first that broke in each seed.

| Bug | Seeds that failed | Caught by |
|---|---|---|
| `token-ignored` | 300 | `LABEL_COVERS_TOKEN` |
| `confirm-before-durable` | 300 | `CONFIRMED_WRITE_IS_SAVED` |
| `missed-phantom` | 195 | `RESULT_MATCHES_LABEL` 152, `SERIALIZABLE` 43 |
| `cached-reads-not-validated` | 189 | `SERIALIZABLE` |
| `stale-probe` | 126 | `STALENESS_BOUND` |
| `retry-runs-again` | 83 | `WRITE_APPLIES_ONCE` 76, `ERROR_MEANS_NOT_COMMITTED` 4, `CONFIRMED_WRITE_IS_SAVED` 3 |
| `gap-not-checked` | 76 | `RESULT_MATCHES_LABEL` 75, `SERVICE_RETURNS` 1 |
| `old-row-ignored` | 49 | `RESULT_MATCHES_LABEL` 36, `SERIALIZABLE` 13 |
| `fill-not-checked` | 34 | `RESULT_MATCHES_LABEL` |
| `deposed-leader-vouches` | 7 | `STALENESS_BOUND` |

No planted bug tries `RECOVERED_WATERMARK`, `ONE_HISTORY` or `WRITES_WAIT_ONLY_FOR_HOME`, and none
of the three has ever failed, so those checks are the least proven. `confirm-before-durable` is
caught here without any crash, because the simulator sees the instant at which an entry is durable.
