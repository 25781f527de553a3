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

## The session layer, and schemas that change

### The problem

100,000 seeds had passed while a far node with an old schema deleted the wrong rows. There were two
reasons. Clients handed the backend ready-made calls, so nothing between the socket and the backend
ran. And a dropped table always came back as it had been, so an old schema was never wrong.

### Design

**Clients speak the protocol, and nothing else.** Calling `Session` directly would have been less
code, but the look-ahead, the shortcut for prepared reads and `COPY` all live above it. The shipped
port runs on Netty's embedded channel. That channel runs its pending tasks in the middle of a flush,
which a real event loop never does, so its tasks and timers go to the simulated node. The old
clients are gone, and the simulator no longer needs to know what a call looks like.

**One literal, several meanings.** Had a table come back with unrelated types, every old statement
would just fail. So one column draws its type from a family that shares its literals, and only
columns of one type change places. The model still holds small numbers; a type says which number it
makes of a literal.

**A statement is a recipe.** Its meaning depends on its parameters' types, which a client learns only
from `Describe`. So each statement keeps its two seeds, and is made up again with those types.

**An error must fit a state that the statement may see.** Before, a write's error could come from any
state since its token, which would have excused every error of an old schema.

### On the code that had the faults

Seeds 1 to 300, with these clients on the product of `ea8e9d5`: 100 failed. That product drew
transaction ids from the system's randomness, so its seeds need not replay exactly.

| Fault | Seeds, among others | Broke |
|---|---|---|
| A noon read as a date, or the reverse, gave the wrong rows; 252 and 269 at `max_staleness = 0` | 66, 252, 269, 271 | `RESULT_MATCHES_LABEL` |
| A parameter kept its old type, text or integer, and the statement failed | 7, 113, 133, 164 | `ERROR_HAS_CAUSE` |
| `COPY` committed under an old order or number of columns | 155, 220, 259 | `SERIALIZABLE` |
| `COPY` failed on an old number of columns, or on a key from the wrong one | 73, 161, 188 | `ERROR_HAS_CAUSE` |
| A catalog query was answered from an old schema | 5, 22, 37 | `SCHEMA_IS_FRESH` |
| `22012` or `42P01` from a state that the read may not see | 30, 97 | `ERROR_HAS_CAUSE` |
| A pipeline outlasted 5 s | 58, 67, 214 | `ANSWER_IN_TIME` |

### What it found in the first fix

| Bug | Broke | Seeds of 1,200 |
|---|---|---|
| A read with no token got `22023`: the session had raised its token to a catalog's version, which a restore then lost | `ERROR_HAS_CAUSE` | 9 |
| A pipelined read's early answer from a new history was accepted after the read before it had raised the token to a lost label | `ONE_HISTORY` | 8 |
| A whole transaction was split at a statement whose table was missing. The table came back, and the second part got `40001` | `ERROR_HAS_CAUSE` | 3 |
| A `COPY` that started again on a new schema got its 5 s again | `ANSWER_IN_TIME` | 1 |

And in the fixes of those, again in 1,200 seeds:

| Bug | Broke | Seeds |
|---|---|---|
| My advice, to keep the error that split a transaction for its turn, reported it below the token that the first part had raised. The transaction now starts again | `ERROR_HAS_CAUSE` | 14 |
| A read sent ahead took its token from an earlier one that was then skipped, and got `22023` for it | `ERROR_HAS_CAUSE` | 1 |
| An early answer from home gave a pipeline its time back, though it had come before the failure in front of it | `ANSWER_IN_TIME` | 1 |
| A catalog request failed after 4 s unnoticed, because the log had arrived meanwhile, and the next write got 4 s more | `ANSWER_IN_TIME` | 1 |

The next 4,000 seeds found one more, twice. A read that was bound again after a restore sent the new
catalog's version in place of its token, which hid that the token was lost. The two now travel apart.

Three more planted bugs keep these checks proven. Of seeds 1 to 300, `old-schema-trusted` failed about
90, `frozen-clock-trusted` 18 and `pipeline-wait-restarts` 15.

### Checks that were wrong

- I demanded that `Describe` meet the staleness bound. It is promised never to cross sites unless the
  token needs it, and an old description costs only a `0A000` at `Execute`.
- I gave a pipeline a flat 5 s, which no long pipeline can meet, and then one restart for each
  statement, which a fetched catalog used up. The client cannot see progress either, since answers
  are held back for the next one. So the deadline watches the backend's replies. A lone statement
  never gets a restart. With that rule only 1 seed in 300 broke the deadline on the old code, because
  no fault lasted over 6 s. A site can now be cut for 8 s, and 10 seeds did.
- I modelled a named statement as PostgreSQL has it, with the types that it was described with. Here
  its text values are read under the schema that runs it, since a `Parse` on a stale node would
  otherwise commit `'007'` as 7.
- A catalog query beside other statements in one `Query` gets `0A000`. Clients here send those by the
  extended protocol.

### Checks that were lost on the way

When the clients moved behind the protocol, the checks moved to the client's end with them, and four
became weaker or went. A review of the changed tests found that. The recovered watermark was taken
when a read arrived, since at the client a reply is already in the past. Nothing held one read of a
pipeline to 5 s while others made progress. Nothing saw a request answered twice, or compared a
result's catalog version with its label's.

`WatchedBackend` now checks all four between the session and its backend, at the moment of each
reply. Seeds 1 to 600 pass. The planted bug `rejoin-not-checked` lets out an answer that was asked for
before a rejoin. The check at arrival passed it in all of seeds 1 to 245, and the check at the reply
failed 20 of about as many.
