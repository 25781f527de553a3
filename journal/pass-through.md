# Passing statements through to PostgreSQL

## The problem

A site 250 ms away has to behave like a PostgreSQL session in every respect, while answering most reads
itself. Ten thousand such sessions have to fit into 100 connections. A write must cost one round trip and
must never be sent twice. This file was written from the code and its history, so the options of the first
three sections were reasoned about, and only the chosen ones were built.

## What is the unit of routing?

| option | against it |
|---|---|
| A session: local until it first writes | One write would make a pooled connection slow for good. |
| A statement | PostgreSQL skips to the next `Sync` after an error, and a pipeline is one implicit transaction. Answers from two places would have to be merged and undone. |
| A group, up to a `Sync`, `Flush` or `Query` | A read in one pipeline with a write goes home too, but that costs no extra trip. |

A group is tried on a copy of the session. At the first doubt the copy is dropped and the client's own bytes
go home. So the site never has to be right about SQL that it does not know, and every error is PostgreSQL's.

## Who knows what a session has done?

Poolers either forbid session state or parse SQL to guess at it. Guessing fails on functions: one
`SELECT enter('acme')` may set a variable or take an advisory lock. Here the pool *asks* PostgreSQL after each
transaction. A cheap glance, in the query that fetches the token anyway, finds temporary tables and listening.
A closer look reads settings, cursors and locks. It costs PostgreSQL several times what a small write does, so
the words of the statement, and the sources of the routines that it calls, decided only whether to look. That
was still a guess, and it leaked; [the catalog now decides](judging-by-the-catalog.md).

The site holds the settings and prepared statements, and sends them with each loan. An idle session therefore
costs home nothing, and outlives a restart of home or of PostgreSQL.

One fault is on record from this part. Changes to prepared statements were at first applied when sent and
undone on failure, which restored the wrong statement. They now count only once they are answered.

## How is a write sent at most once?

The built-in store records each write's id with its outcome, so it can be sent again. That would need a table
in the user's database. Instead a stream belongs to an epoch of one home process, which remembers which streams
have ended, and drops segments of any epoch that it does not know. A lost stream gives `08007`.

## What an independent checker found

- **A lost token.** A pipeline's first reads were delivered, then home was paused. The token comes after the
  `Sync`, so the session had seen rows that its token did not cover, and its next local read could go back in
  time. A session that has lost a connection now passes reads through until a token arrives.
- **Waits added up.** A read waited 1.5 s for the site, and then 4 s for a home that had just fallen silent.
  The checker saw 5.5 to 6.2 s. A stream that opens late now ends at its statement's deadline if home is silent.
- **Large results starved.** Anything over 256 KB used the link's bulk lane, to give way to the log. With 1% loss
  and a busy link, 20 of 21 results of 1.7 MB got nothing for 10 s. They now use the awaited lane, in its queue
  for long messages, so that a `pg_dump` does not stand in front of cache fills. In the same check, the slowest
  such read at that site then took 0.9 s.

## Tidemark's settings in the midst of a group

They were set in PostgreSQL once, before a group. So `current_setting('tidemark.snapshot')` after a read in
the same pipeline gave the label of an older read, and `SHOW tidemark.token` after a `COMMIT` gave a token that
did not cover it. Our own checker knew of the first, and worked around it.

| option | against it |
|---|---|
| Replace the rows in the site as they come back | It cannot serve a value that is used inside other SQL, and the commit's token comes only after the `Sync`. |
| Split the group after each `COMMIT` | It changes what an error skips. |
| Refuse such groups | The built-in store answers them. |
| Run a hidden query of no rows that sets them, just before the statement that asks | In a simple query it shifts the positions of later errors. |

Only the last was built. After a commit it takes the token from the end of the WAL. Groups that ask for no
setting are sent as before.

The checker also excused `08007` on reads. The cause was that `BEGIN` and `current_setting` counted as
statements that may write. Reading that code showed the opposite fault too: an `INSERT ... RETURNING` whose
rows were fetched in part has no command tag, so it did not count as a write, and a link lost under its
`Sync` gave `72000` although it may have committed. The checker now accepts `08007` only for writes.

## Measured

One far node at 250 ms, `max_connections = 100`, 10,000 node-postgres clients, on a machine shared with other
work. Each client thought for 2 s on average, and then read (80%), inserted (18%) or ran `BEGIN`, a read, an insert
and `COMMIT` (2%). In eleven runs of 15 to 25 s no statement failed, PostgreSQL had at most 54 connections, and the
table had exactly the confirmed inserts, 13,700 to 23,500 a run. The median insert took 253 to 256 ms in nine runs,
and 260 and 268 ms in two during which the machine was busiest. The transaction took two round trips.
