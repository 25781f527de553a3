# One connection for both kinds of database

Sessions in front of PostgreSQL were built beside those of the built-in database, with a connection class of their
own, and only the built-in ones were rehearsed before a node opened its ports. In a rolling restart in front of
PostgreSQL, each node had a p99 of 100 to 120 ms in its first second with clients, and 2 ms otherwise.

There is now one `Connection`, which drives a `Dialogue` of either kind, and so does the rehearsal. It plays
both, since a node learns only from home which it has. It also connects anew and sends a write now and then,
because the first of those loads classes on a loop that other clients are waiting for. The restart has not been
timed again.

## The shortcut was not ported at first

The built-in database answered Bind, Execute and Sync straight from the received bytes. Doing that in front of
PostgreSQL seemed to mean repeating every check of whether the site may answer, which is where wrong answers have come from.
A profile of hits, with a backend that costs nothing, had these shares of the session's step:

| Part | Share |
|---|---|
| Cutting up and reading the four messages | 30% |
| Bind, with its values | 22% |
| Execute | 17% |
| Writing the reply | 8% |

So the general path was made cheaper instead, which serves unnamed statements and transactions too: the usual
Describe, Execute and Sync are recognised and not copied, and a run keeps its one portal in a list. A hit then
allocated 2,028 bytes where it had taken 2,716, the client that played it included, and the messages had 18% of the step.

## One inbox

There were three ways to read a client's bytes: a decoder for each kind of database, and the shortcut's own. We had kept them
apart because the built-in messages remember what a look ahead has parsed, and the routed ones keep their bytes to pass on. But
both can be subclasses of one `Request`, which holds the bytes and the names. One `Inbox` now cuts, bounds and queues them, and
recognises the usual Bind, Describe and Execute for both fast paths. That removed 300 lines.

The built-in shortcut now runs on queued requests, so it copies each Bind and makes four small objects that it used not to. We did not time that.

Requests are cut only between steps, and never by a look at the queue. Cutting one may lend its text to a parser's thread, which must
not happen under a look ahead.

Routed reads then got [a fast path that repeats no check](cost-of-a-routed-read.md#repeating-a-read).

## One clock

Routing read the system's clock in thirty places. It now asks the gateway's scheduler, and is handed its randomness, so the architecture test's
ban covers it. A clock of its own would not do, since the writes in a shared token are stamped by one part and aged by the other.
It still schedules on Netty's executor, which a simulator would have to stand in for.

## Routing in layers

Routing was one package of 56 classes, most of them in one cycle, because every part held the `Router` and threw `LocalRun`'s reasons. The session's data is now a class below the router,
and the reasons are at the bottom. That leaves four layers, `text`, `state`, `passage` and `local`, each of which uses only those before it. The price is some 280 lines of imports, and members
that had to become public. We let the compiler name those, so that nothing else was opened.

## One stack

After those steps there were still two session classes, two interpreters of the protocol, two namespaces, two sets of settings and two kinds of HTTP query. We had
written here that they shared a name more than a job. That was wrong: we had compared the classes, and not asked what each difference was for.

The real difference is in control. In front of PostgreSQL a group is tried on a copy of the session, and dropped at the first doubt or wait. The built-in database
has nobody to give up to, so it must resume where it waited, stream rows and take a `COPY`. And it plays the queued messages on a fork, to find a transaction's end.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Run the built-in conversation at home, behind the tunnel, as if it were PostgreSQL | It deletes nothing, and home could not check the reads that a cache had answered. |
| Let the site's run answer what it can, and keep the conversation for the rest | `SET`, `BEGIN` and reads would each be written twice for one database. |
| Replay for both: gather the writes, send them, and run the group again with the results | A group of 8 MiB would be replayed for every 64 reads, and streaming and `COPY` would still need a run that resumes. |
| Resume for both, with buffered output | It rewrites the routed hit path and kept answers, where wrong answers cost most. |
| **One interpreter whose effects are held back, with the control left to its user** | Chosen. |

`Run` takes one message, or one statement of a Query. Its replies are steps that nobody has written yet, its statements are an overlay on the namespace, and its portals are an immutable list in the state. That
one class then serves three ways:

| Use | State | Its effects are |
|---|---|---|
| `LocalRun`, in PostgreSQL's place | a copy | kept at the group's end, or dropped |
| `Conversation`, the built-in database in its turn | the session's own | kept after each message |
| `LookAhead` | a copy | always dropped |

So the built-in namespace's fork was the routed overlay under another name. Its closed list of settings is only a rule for accepting values, over the same immutable settings with a made-up profile.
`ClientSession` has the queue, the state, the names and the writing of replies, and the socket, the HTTP port and the rehearsal drive nothing else. `Router` and `BuiltInSession` only decide what runs next, and where.

The step deleted 3,900 lines and wrote 3,050, moves included. That is far less gain than the 6,700 lines of the second stack suggest. Most of them were not a session's but the database's own: batches, reads that are
checked at the commit, signatures, `COPY` and its settings. PostgreSQL does that work in the other mode. They are now the package `routing.builtin`, of 4,600 lines.

Of the 202 tests of the frontend, 198 passed at the first run. Two of the others saw an acknowledgement leave in another packet, which we mended. The simulator and the generated sessions passed unchanged.

What it changed besides:

- **HTTP is a client of the wire protocol on both.** So a whole double is `1` and no longer `1.0`, and JSON for a text parameter is its text. A long body is now read off the loop in front of PostgreSQL too.
- **Errors about portals, and `SHOW statement_timeout`, use PostgreSQL's words** on the built-in database, such as `1min` for `60s`.
- **A bound portal is in the session's state**, which a savepoint copies. A rollback to it could have run the portal twice, so a savepoint behind a bound portal is passed through.

### What we broke

All the tests passed with these three faults in place.

| Fault | Found by |
|---|---|
| Steps stop at a full chunk, so a cancel could come between a `COMMIT` and its `CommandComplete`. A built-in message's replies are now one step. | Reading |
| HTTP errors lost their `detail` and `constraint`. They now have them in front of PostgreSQL too. | Trying it with `curl` |
| A look ahead under a Query's first statement still saw the unnamed statement that the Query had closed, and could commit a write through it. | Comparing builds |

For that comparison the old and the new build played the same random conversations, 150,000 rounds at a time, and we compared replies, parameters and the parts sent home. It also found that an `EXPLAIN` behind a write in one message
had always ended the session with an internal error. The differences that are left are in odd corners. A portal that is run again repeats its own tag or fails with `55000`, as in PostgreSQL, and not `SELECT 0`. A failed Bind closes the unnamed portal, and
a portal's description comes before its labels and warnings.

### What it cost

We first deleted the built-in shortcut and gave nothing back, thinking that a look ahead would do. `bench/scripts/ways-in` on the built-in database, on a quiet machine, gave these microseconds of processor time for a hit, in three alternate runs:

| Way | Two stacks | One, at first |
|---|---|---|
| prepared | 18.5, 15.6, 19.2 | 18.8, 19.9, 17.1 |
| unnamed | 17.7, 17.7, 17.2 | 25.1, 19.0, 18.3 |
| simple | 17.9, 18.2, 18.4 | 21.2, 24.8, 20.4 |
| HTTP | 31.5, 33.4, 31.3 | 48.6, 48.3, 43.8 |

Three changes followed. `Repeats`, the routed fast path, now serves both databases from a flat `PlainQuery`, so a prepared hit allocates 560 bytes where the shortcut took 1,250, and sixteen in a pipeline 5,100 where they took 15,000. The built-in
database no longer keeps the texts of Queries, which are mostly new and only outlived their collection. And an HTTP query no longer has every setting reported and parsed back, scans a recurring text again, or copies its replies at each step.
It still allocates 14,500 bytes where it took 7,200, for a whole session and for rows that are written as messages and read back.

| Way | Two stacks | One, after those changes |
|---|---|---|
| prepared | 16.3, 18.5, 18.5 | 13.6, 15.6, 15.7 |
| pipelined | 2.18, 2.37, 2.76 | 1.67, 1.72, 1.89 |
| unnamed | 18.4, 17.9, 21.3 | 20.4, 19.2, 17.7 |
| simple | 19.0, 17.3, 21.1 | 17.6, 18.6, 17.9 |
| HTTP | 33.6, 35.3, 42.5 | 40.1, 40.6, 42.8 |

The three were timed only together. HTTP on the built-in database stays about 15% dearer at the median. A profile of it has no single cause left, and we kept that rather than a second way to run a query.

## One scanner

There was always one lexer, but five classes built lists of tokens from it, each with its own folding of names and undoing of escapes. `Lexemes` now serves the pool, the footprints, the proof of
harmlessness, the site's phrases and the catalog queries. The pass that finds a text's traits also gives its size in lexemes and its token, which were two more passes. A loop's `Text` keeps
each finding, for both kinds of database, so none is made twice for a text that recurs.

We did not make all findings in one pass. Traits are needed for every text, and the others only for one that is passed through or is a rare form. Under `pgbench -M simple`, whose texts are nearly all new, the traits took 1.3% of
a cache's time and the parser's pass 1.8%, so an eager pass would cost more than it saved. Keeping the lexemes instead would take some 70 bytes each, for 4,096 texts on every loop, and a text may have 16 MiB.
The search for migrations that drop a key needs offsets into the text, and has kept its own list.

## Looking for more to delete

A search of the bytecode for members that nothing calls found under ten in 133,000 lines, and a search for repeated runs of seven lines found little but constructors. Imports are 11,000 lines. So the product
cannot return to 106,000 lines by tidying. Of its growth, 7,000 lines are in the mirror, 5,700 in the pool and 4,300 in the executor, and each is a feature.
