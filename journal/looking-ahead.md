# Looking ahead in a client's messages

## The problem

Two promises need more than one statement at a time. A transaction that is sent whole must cost one
trip home and never lose a conflict, so its statements have to be known before the first one runs.
And pipelined reads that miss should wait together: ten in a row at 250 ms would take 2.5 s.

PostgreSQL's protocol is strictly sequential, though. After an error everything up to `Sync` is
skipped, a `Parse` that was skipped must leave no statement behind, `SET TimeZone` changes how the
next `Bind` is read, and `CREATE TABLE` changes what the next `Parse` means. The worst outcome is to
commit and then report an error from a later message, since an error promises that nothing
committed.

## Options (reasoned, not measured; only the last was built)

| Option | Against it |
|---|---|
| Run ahead for real, hold back the output, undo on an error | Every kind of message needs an undo, and later groups have already resolved names against what is undone. |
| Resolve all names when a message is decoded, run later | The same undo, and `DEALLOCATE` is a statement that changes names. |
| Run in order, and look ahead on a fork | Each queued message is visited twice. |

## What was built

Statements run one at a time, in order. Before one touches a table, `LookAhead` plays the queued
messages on a copy of the connection's names and parameters, with the same code that their turns
will use, and stops at the first that would fail. If what it saw writes, all of it goes home as one
part, with the commit only if the walk reached one. Results are left on the statements, which pick
them up in turn. A message remembers what it was parsed or bound to, so the second visit does no
work again and cannot fail where the first passed.

Reads use the same walk when one has to wait. An early answer is only an offer: if its label is
below the token when its turn comes, the read is issued again.

Three things followed from this.

- **No callbacks.** A step that has to wait returns, and is taken again when anything happens. New
  bytes, a reply and a cancel all just run the loop. The HTTP port drives the same `Session`.
- **DDL is replayed on the node's catalog**, with no rows. Leaving later statements for home to plan
  was the first idea, but a `Bind` cannot be decoded without its parameters' types.
- **Shapes name all their parameter types** once prepared. Otherwise a table dropped and made again
  could have home read a date's bytes as an integer.

As a last guard, any error raised between sending a commit and finishing its statements becomes
`08007`. A committed `RETURNING *` whose table has gained a column returns the columns that were
described, where a read would fail with PostgreSQL's "cached plan must not change result type".

The look ahead and the turns have since become two uses of [one interpreter](one-connection.md#one-stack).

## How it is tested

`FuzzTest` plays each random conversation twice: once in one piece with instant replies, and once in
random pieces with late, reordered replies and, for half the seeds, a node that is behind every
token. The transcripts and the tables must be equal. 30,000 seeds passed; 3,000 run by default.

## What we got wrong

Both were found by `./tidemark check` under faults, and neither by the fuzzer, which compares
answers and not trips or time.

- The fork was forbidden to ask for a catalog, to keep it free of effects. On a replica that was
  looking for a new leader the walk therefore stopped early, a leading `SELECT` ran as a cached read,
  and a whole transaction got `40001`. The walk now waits for the catalog (790780b).
- Each request to the backend had its own 4.5 s. A write that waited 3.4 s for a catalog and then
  4.3 s for its outcome broke the 5 s promise. Requests now carry the time already spent (d83c79c).
  A timer in the session would have been simpler, but it cannot tell a dead home from one that is
  still running a long statement.
