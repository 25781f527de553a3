# One path for a commit

**The problem.** Home [holds a commit](bug-late-write-replaced-anothers.md) until PostgreSQL has answered its writes. It
held a simple query by sending `BEGIN` first, and had to prove that the block could not be seen. That took lists of verbs,
a look at the catalog and a rule for the idle clock, and [left many writes
out](bug-more-writes-went-with-their-commit.md). Where the proof was wrong, a client got a false `25001` or `2D000`. [The
probe](the-probe.md) needs a place before every commit, so the lists had to go.

**The choice.** `HeldQuery` takes each piece of a query through the same states: run, probe, hold and commit.

- **One statement** goes as Parse, Bind, Describe, Execute and Flush, and a Sync commits it. There is no block, so
  `VACUUM` and a procedure's `COMMIT` run as ever.
- **Several** are cut before each commit, and before a savepoint or a rollback that follows a write. Otherwise a
  `ROLLBACK TO` could undo a refusal and keep the refused write.
- A piece that would commit by itself gets `;BEGIN` at its **end**. PostgreSQL runs the statements in its implicit block as
  usual, and then turns that into a real one. So errors keep their positions, a `SAVEPOINT` or a `VACUUM` among them fails
  as it should, and no round trip goes before them.

A lone simple `UPDATE` took this much of PostgreSQL's processor, in microseconds, beside other work:

| | Three rounds of 3,000 | Round trips |
|---|---|---|
| Unheld | 65, 57, 64 | 1 |
| Behind a `BEGIN`, as before | 73, 88, 94 | 3 |
| As an extended query | 54, 79, 68 | 2 |

## Options that lost

- **Every statement of a query as an Execute of its own.** Before version 18 a pipeline is no block, so `LOCK` and
  `SET LOCAL` would differ, and a script would pay for each statement.
- **`;BEGIN` behind single statements too.** That makes them several, which brings the false errors back. With a probe it
  also takes four round trips.
- **A grammar of our own to check a query that goes on after a commit.** PostgreSQL runs nothing of a query that has a
  syntax error anywhere. Home asks it instead, by a Parse of the whole text. That fails either way, but only a syntax
  error has a position. The price is one error in PostgreSQL's log, with the text, for each such query.

## Wrong guesses

We expected an extended query to differ only by a stray `$1` and by microseconds in `statement_timestamp()`. The generator
of sessions found in its first run that the rows of a rule's `SELECT` reach only a simple query, as for
`UPDATE pg_settings`. Another test found the unnamed portal in `pg_cursors`. A statement that names such a rule, that
view, `statement_timestamp()` or a parameter now goes as a piece.

One of its programs then lost its session, which looked like a fault of the new path. The programs had only become faster.
A connection was still reserved for the last one's `currval`, so the pool of two closed one whose session could not go on
without it. A borrower now waits out such a reservation first.

## What followed

Home knows whether it has sent a commit. If PostgreSQL ends a session before that, the client now gets PostgreSQL's own
error, such as `25P04`, where it got `08007`.

A procedure that commits still takes its commit along, and so does a simple query that home cannot cut: one over 1 MB, or
with a backslash in strings that are not standard. A failing commit after `UPDATE; COMMIT` lacks PostgreSQL's warning that
no transaction is in progress. A held write's locks are still not bounded while a proxy hangs for every home node. That
would take a block and an idle timeout around each lone write, which is what this design removes.

## Tests that changed

- Three tests needed a write that cannot be held, and sent `UPDATE; COMMIT`. They now send a `DO` that commits. The expected
  failure for that query became `WritesInDoubtTest.aLateQueryOfAnyFormReplacesNoOtherRolesWrite`.
- `OutcomesTest.theShortestIdleTimeoutEndsNoLoneQuery` knew a block of home's by `xact_start < query_start`, which holds
  in any extended query. It now looks for the `BEGIN`.
- The tests of escaped names and of compiled operators went with the code that only the old check of stale saves used.
