# Telling the site which commit a reply confirms

## The problem

A write's token is the end of the WAL as the gateway's next look finds it. That is above the write's own commit, and has
others' unflushed records below it, so the stream may not reach it until something else commits. A site that wants to
let reads pass as soon as the stream has a role's write needs the commit's own position. PostgreSQL tells a client no
such thing, but the stream names each commit by its transaction's id.

## The options

| option | against it |
|---|---|
| Ask for the position after the commit | It is still the end of the WAL, and costs a round trip. |
| Write a logical message in the transaction | It needs a right, writes WAL, and makes a write of a transaction that changed nothing. |
| Ask for the id behind each write | `pg_stat_activity` would show our query for an open transaction, and a savepoint or a chain needs more questions. |
| Call the function by `FunctionCall`, in the place of the Sync | It needs no plan. But PostgreSQL 18 does not commit a pipeline at anything but a Sync, and that call takes the same path as a Query. Not tried. |
| **Run a prepared `pg_current_xact_id_if_assigned()` in the packet of the commit** | Chosen. |

## The rule

The id may stand for the token only if the commit comes after all else that the replies tell of. All that a transaction
has seen or waited for has committed before it, and so have the group's earlier transactions. What is left is whatever
comes later. We first listed the forms that do so: an error, a rollback, a later query, a procedure that commits and then
reads. The rule that replaced the list is that any reply after the question forgets the id, unless it is the tag
`COMMIT`, a notice, a report of a setting or a notification. A procedure needs no case of its own, since the question
runs in its last transaction.

The question is asked only after a command that has taken the transaction's snapshot. Otherwise it could be the first
query of a `DEFERRABLE` transaction, and wait.

## What can go wrong

- **The question can fail,** by a cancel or a timeout, as the `COMMIT` behind it could have. PostgreSQL then skips a
  simple `COMMIT` and waits for a Sync that the client will never send. So the gateway sends one and rolls back, and the
  client sees a failed commit.
- **A database may revoke the function.** Each new connection checks that, and the gateway then does without. A revoke
  while connections are open fails the commits that meet it first with `42501`, and then the gateway stops asking.
  PostgreSQL checks the right as it starts the query, even in a branch that does not run, so no guard in SQL helps.
- **A routine may drop the prepared statement.** Nothing is asked after code that may deallocate or cannot be read.
- **The simulator's model numbers a transaction as it commits.** It answers with the next number, and gives the question
  no time, so that the commit follows in the same instant.

[The cost of a write](cost-of-a-write.md) has what the question costs. `CommitIdTest` runs 24 forms in both protocols on
PostgreSQL 15 and 18.
