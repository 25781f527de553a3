# A standby in the site

## The problem

A search that is seldom repeated gains nothing from [kept answers](kept-answers.md), and we will not write GIN, PostGIS
or PL/pgSQL in Java. A hot standby in the site runs all of those, but promises nothing: it may be any amount behind, it
shows commits that the primary does not show yet, and it may not even follow our primary.

## Positions

The first plan was to require the replay position to reach the read's floor, to read it again after the query, and to
hold the answer until the site's log has passed it. Each step was a little wrong.

- **A floor is not a position.** A seal's changes are dated just after the seal before it, so a session whose token is a
  label has seen rows from well beyond that position. The standby has to reach the first *seal* at or above the floor.
  `Gate` remembers the seals that it has seen in the last 3 s.
- **The replay position moves after a commit shows.** A query can see one record more than `pg_last_wal_replay_lsn()`
  reports. So the token is one beyond it. On an idle server that would make every read wait 50 ms for the next heartbeat,
  so the one is left out if a receiver is running and has nothing more.
- **The look must begin after the query has ended.** One that was already under way does not count.

The wait for the log does two more jobs. A seal waits until the primary shows its commits, so a commit that a
synchronous standby has not confirmed is never served. And the log says whether the catalog or the primary's settings
changed under the query, which is what makes it safe to judge queries by a catalog that was read earlier.

## Whose standby is it?

| Check | What passes it wrongly |
|---|---|
| The system identifier | Any copy of the primary |
| That and the timeline | A copy that was started without a promotion, or the standby of a primary that was put back from its files |
| The last replayed commit is later than the primary's start | A copy that takes writes |
| `pg_stat_replication` on the primary | Nothing, but it takes a privilege, and misses a cascade |
| **A commit at the same microsecond and place as one in the site's log** | Chosen |

The log already carried the time of each seal's last commit, so `Kinship` costs home nothing. It is proved once for each
run of the two servers, by looking every 5 ms until the standby is caught just after such a commit.

After that the standby could still follow a promoted sibling onto another timeline, with no restart. No SQL function
tells an ordinary role the timeline being replayed: `pg_stat_wal_receiver` hides it, and the control file lags.
`IDENTIFY_SYSTEM` does, so the watch is a replication connection, and asks after every read. That is why the URL's role
needs `REPLICATION`, and why each cache takes one of the standby's `max_wal_senders`.

## Which queries

`Footprint` works from the site's catalog, which has no policies of tables that are not mirrored, does not tell a
materialized view from a foreign table, and takes PostGIS for opaque. Widening it would have sent all of that to every
site. Instead the cache reads the gateway's `CatalogGraph` from the standby itself. `Portability` walks it, and allows
only a list of effects, and a list of the built-in functions that are not immutable. An effect that is added to the
graph later is refused until someone lists it. That happened at once: a new effect for rare operators sent every `@@` home,
and a new kind of use every dotted column.

The clock is the primary's alone. To vouch for the standby's `now()` we would wait until the log has shown that time,
which takes half a trip and up to 200 ms more. So a lone query that reads it goes home, and only a transaction that
cannot go home waits.

### Text that says `now`

A text *column* that says `now`, cast to a date, read the standby's clock: 27 of the 28 ways that we listed ran there.
`TextDates` finds them. In views and policies the stored tree shows each cast by way of text exactly. In SQL text it
reuses the kept answers' `Conversions`, so an operand must plainly be a literal, a parameter or a column of dates.
PL/pgSQL converts whatever it assigns, so a routine with a date in its signature qualifies only if it assigns nothing,
as the usual `RETURN QUERY` search does. The price is that `created_at::date` goes home beside a `WITH`, beside a
subquery or a function in `FROM`, and in a routine's text, where the name may stand for something else.
`debug_print_parse` would give the exact tree, but writes it to the server's log too.

### A view that comes and goes

A view that is made and dropped within one seal is in no graph, yet a standby can show it for long. With replay held
between the two commits by a lock, one gave `pg_is_in_recovery()` as true.

| Option | Outcome |
|---|---|
| Refuse reads that overlap any change to a relation | Not built. Every temporary table is one, so long reports would never end there. |
| Refuse names that the survey does not know | Not built. A new view can also hide a known table, inside a routine too. |
| **Ask the backend which relations it has locked**, in the query's own transaction (`Witness`) | Chosen. It goes in the same write, and adds no round trip. Straight on PostgreSQL it took a read from 24 µs to between 76 and 91, in three runs of each on a busy machine. |

So simple queries now go by the extended protocol too. An error releases the locks, so its connection is closed, in
case unjudged code has left a setting there. A transaction's later query shows its error, so it had a witness after its `Bind` too. That [missed a view](bug-error-of-a-brief-view.md) which only a routine's body reads.

### A backend that is paused

The watch has its own backend, so reads waited out a pause of theirs. Now a `Sync` goes before each query, and a
backend that has not answered it in 0.5 s is given up, with all idle ones. In the middle of a query nothing shows an
ordinary role whether a backend still runs. Sending every slow query home too would put all reports back on the primary.
So `Paces` gives up only a text that it has seen end, after a second and four times its longest run.
We also thought of cancelling a new text after 3 s, to see whether its backend answers, and of running it on a second backend too.
Each would have every new report pay for a fault that needs a `SIGSTOP`, and a paused backend of the primary is waited for as well.
The first was [later built](bug-paused-backend-of-a-standby.md) after all, since every wait needs a bound.

## Settings

Comparing all settings would refuse any standby that is tuned for its machine. So the two dozen that bear on answers are
*set* on each connection, to the session's value or the built-in one. What cannot be set, or is in no session's profile,
is compared with the primary after each change: collations, zones, extensions' versions, and the settings of
libraries that are not loaded yet. An ordinary role cannot read a dictionary's file, so `Dictionaries` tries each on a
sample: every word of up to three letters, English's longer stop words, and every letter for `unaccent`. That finds another
edition of the rules, an emptied list of stop words and most abbreviations. It misses one synonym of a longer word, which stays
among the assumptions. Sending all searches home beside a dictionary of the user's would still miss an edit of a stock file.
Words from the tables' statistics would differ around each `ANALYZE`. Searches by the user's own files [now go home](bug-standby-with-other-synonyms.md).

## Connections

We meant to run the gateway's `Pool` against the standby. It makes tokens from the insert position, reviews each
transaction, pins, and shares a budget among home nodes, and none of that has a meaning here. What is reused is below it:
`Dialler`, `ServerConnection`, `Restoration` and `HeldStatements`. `Seats` is only a bounded list of idle connections.
Sessions share one only if their role and all but their custom settings are equal, which rules out the pool's old bugs
with another role's plans and types.

A group goes through `LocalRun` a third time, with the standby in the place of the executor. So the standby holds
nothing of the session's, any failure still passes the whole group through, and its errors never reach a client outside
a transaction that it holds. The price is that a result is held whole.

## What a read costs

pgbench with prepared statements, one client unless it says otherwise, a site 2 ms from home, and a machine with a load
of 40 to 85 on 32 cores. Each figure is the median latency of one run of 3 s, in ms.

| Read | Direct | First version | With the apply delay and the lesser floor |
|---|---|---|---|
| A text search of 4 rows, no writes | 0.07 to 0.12 | 0.78 | 0.55 |
| The same beside 1,000 commits a second | 0.08 | 10 to 15 | 0.60, with a p99 of 20 |
| A report over 90,000 rows, beside those | 15 | 30 | 18 |
| 50,000 rows, 4 MB, no writes | 20 to 22 | 30 to 37 | not run again |

Under writes nearly all of the gap was the wait for the log, which trails the WAL by a seal and the mirror's work.

| Option | Outcome |
|---|---|
| Skip the wait if the primary has no synchronous standby | Not built. A reload that names one is in no WAL, so it would be wrong for a moment. The next read in the site would wait in its place anyway. |
| Run on an older snapshot that the standby has exported | Not built. The catalog is not held by a snapshot, and the exporter would stall replay. |
| **Have the standby trail the log**, by `recovery_min_apply_delay` | Chosen. A wrong value costs only time. |

With the delay, the wait would move to the next read, whose floor is the seal after the standby's own token. But a later
query on the same run of the standby sees all that an earlier one did, so that token asks for nothing (`Inquiry.Floor`).
The two were measured only together.

`LogWaits` has `status` suggest the delay once that wait is over half of the reads' time. The value is the age of the
standby's last commit when the log got it. That is by the standby's clock, as the setting is, so it allows for skew.

Sixteen clients got 6,000 to 8,400 reads a second through one cache, against 55,000 directly. The cache spent 160 to
200 µs on each, of which 75 were on the one thread that talks to the standby. That thread is the next limit. Keeping
named statements there made no difference that these runs could show.

## Transactions

A read-only `REPEATABLE READ` transaction keeps a connection, and the site goes on answering its `SET`s, savepoints and
`COMMIT`. Nothing of it can be passed through afterwards. A retry of one that needs the primary would fail for ever, so
the cache remembers its role and first query, and sends such transactions home. One whose first query reads only the
catalog goes home from the start, which keeps `pg_dump` working.

A session keeps its temporary schema after its last table, and `current_schemas(true)` lists it. So home says that it
has one, and its queries that name the function go home. A view or a routine that calls it is neither kept nor sent to
the standby, for any session.

## Without a standby

A transaction that comes in one group with its end needs no standby. `OneSnapshot` pins all of its reads to the log's
present timestamp, and the site answers all of them or none. With the pin taken out, ten balances that always add up to
1,000 gave 1,979 within a second.

One that comes a statement at a time still goes home. The site could answer its first query, but PostgreSQL must be able
to go on in that very snapshot, and only an exported one can be imported. That is not built, for three reasons:

- An export is at no seal, so the site may answer for it only while no version between the two seals around it meets the read.
- Every read raises its session's token, mostly past the last export. To serve a busy session, home would export at
  nearly every seal, and hold each for seconds.
- The hand-over would have to lock the tables, compare their files and hold back the client's messages meanwhile, which is
  where [the first attempt](bug-snapshot-in-site.md) applied a write twice.

## Tests

`GateTest` runs the gate against a model of a WAL, under lag, restarts, forks, failovers and a synchronous standby that
stops. Seven planted faults each failed its first seed: no rounding of the floor, no extra one in the token, no wait for
the log, an old look, no check of the catalog, of the servers, or of kinship.

`StandbyTest` compares with a real primary. Its generated run found that a session which had once read at home beside a
migration never used the standby again, since it is suspected of hidden settings. Only a missing setting is in doubt then.

Attacks on the finished code found more, each of which now has a test:

- A URL that named another database of the right server passed every check, so queries were judged by an empty catalog,
  and a policy's setting was not seen to be read. The database is now compared too.
- A named statement that was kept on a connection outlived `SET LOCAL TimeZone`, with its literals as first read.
- A session that had set `pg_trgm.similarity_threshold` under a computed name got the default there. Compiled code reads
  such a setting with no call that a graph could show, so a pinned session now uses no standby.
- Slow readers of large results were evicted, where home would have streamed to them. Unread results now have a budget, beyond which reads go home.
- An error that we had not listed, or any migration during a long report, gave `40001` on every retry. Now every
  failure sends the retry home.
