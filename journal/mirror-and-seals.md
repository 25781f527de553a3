# The mirror and its seals

## The problem

Sites prove their answers from one log with closed timestamps. PostgreSQL gives a stream of committed
rows, and that stream falls short in four ways, each reproduced before any code was written:

- It says nothing of schema changes or grants. Of 35 such changes it showed only `TRUNCATE`. An event
  trigger saw 25, and needs a superuser.
- Commit order is not visibility order. At 15,000 commits a second, a quarter of PostgreSQL's own reads
  of 64 counters matched no prefix of the commit order.
- It delivers commits that a synchronous standby has not acknowledged, which no query can see.
- It resumes without complaint after a restore, an asynchronous failover, or a slot that was made again.
  Of 100 rows, those three delivered 50, 53 and none.

## A mirror, or fills from PostgreSQL

Without a mirror, each miss is a query to PostgreSQL, whose result must then be placed in the stream.
That needs `REPLICA IDENTITY FULL` on every table for old rows, and lets a cold site load the user's
database. With a mirror, the log, the sites and their proofs stay as they were, and a cold site loads
only home. The price is a copy of the data on each home node. Placing PostgreSQL's own answers was built
later, for the queries that sites cannot run: see [kept answers](kept-answers.md).

## Seals

A timestamp closes only when a heartbeat of our own has come back through the stream, PostgreSQL shows
every commit before it, and a fingerprint of the catalog has not moved. The stream's keepalives were the
cheaper option, but took 195 ms to pass an asynchronous commit, and from 0.2 s to over 20 s to pass a
token that covered another transaction's unflushed WAL. A heartbeat took 1.7 ms in both cases.

At first every probe of every site sent a heartbeat. Six sites then cost an idle server 7% of a core.
Probes now wait for the next regular seal, and the fingerprint is skipped when a snapshot shows that
nothing but the heartbeat has committed. With 200 tables the idle cost is 1.4 to 1.6%.

The states between two seals are unknown, so a seal's changes are dated just after the previous one.
A token that falls between them then cannot be satisfied by the old state, and no site had to learn to
round tokens up. The cost showed only later, in the checkers.

## Finding the place again

The slot is confirmed only up to the start of the last sealed commit, and a new stream must repeat that
commit: its position, its id and its time. Comparing positions alone looks enough, and is not. Planted in
the simulator, it gave wrong rows in 205 of 1,000 seeds, because a server that has gone back uses its
positions again.

## Copying

One snapshot for a whole table holds a lock and a buffer of changes for as long as the copy takes. So a
table is read 2 MB at a time, in snapshots of their own, while the stream is already applied and wins
wherever it has touched a key. Four workers copy 680,000 to 890,000 rows a second.

That rule fails for a table with no key, since the stream cannot say which of two equal rows it touched,
or whether that one has been read yet. Treating the whole row as the key would miscount silently: insert
a twin of a row that is not copied yet, and then delete one. So such a table is read in one snapshot, and
gets the commits that the snapshot did not see. That is harmless only for a small table, hence the limit
of 50,000 rows. Equal rows are numbered, and a hidden column holds a hash of the values and the number.
It is SHA-256 because users choose the values. Only `setup` widens an identity, since a running home
would do it to every table of a restore between its creation and its primary key.

## Checking it

`bench` and `check` both assumed that a write learns its commit timestamp. Here it learns only an upper
bound. The first attempt ordered writes by that bound, and called 55 of 178,000 answers wrong. They were
right: a cache labels a result as low as it can, which is just after the previous seal, while the rows
are those of the next one. No client is told where that is.

| option | outcome |
|---|---|
| Report the seal as the label | Not built. Labels are low on purpose, since a high one makes the next node wait. |
| Take one lock in every write, so that the order is known | Not built. It removes the races that seals exist for. |
| Read every commit from a second slot | Exact, and PostgreSQL's own word. `check` does this. |
| Try an answer again after each later write to its rows | Costs the server nothing, but lets a too-new answer pass. `bench` does this. |

The first run of `bench` passed 99.7% of its reads through. Every `tidemark.use_token` had been taken for
a volatile function, and took its pipeline to PostgreSQL with it. The tests had asserted only that the
answer was right. The first run of `check` found that a client which connects while a cache is starting
could be left with a connection that fails every statement.

`check` also reported that writes at home waited for a cut-off site. They did, but for its client: a
`DROP INDEX` queued behind that client's open transaction, and every writer behind the `DROP INDEX`.
PostgreSQL would do the same with no Tidemark. The rule is unchanged, and the checker has gained a writer
that shares no row, which must go on committing.

## The simulator

The mirror has threads and blocking calls, so it cannot run on the simulator's one thread. But the
protocol is one sequence of calls, and it was enough to put the server and the store behind two
interfaces and let the world move inside each call. The first 2,000 seeds, with 374,000 seals and 11,000
lost places, broke no promise. Nine planted bugs were each caught:

| bug | seeds that failed, of 1,000 |
|---|---|
| A seal answers probes that came after its heartbeat | 998 |
| The fingerprint is ignored | 748 |
| A streamed commit counts before it is visible | 728 |
| A quiet server is assumed to have stayed quiet | 497 |
| No offset after the server goes back | 456 |
| Any message with the right mark is our heartbeat | 283 |
| The slot is trusted | 267 |
| The anchor is compared by position | 205 |
| The slot is confirmed before the seal is durable | 49 |

## A race between setup and the keeper

Run on two busy cores, a test waited 90 s in vain for a table's replica identity to be put back. The
keeper reads the catalog, and then the list of identities that Tidemark has set. When `setup` committed
between the two, the table was on the list but seemed not to have that identity, so the keeper dropped
the entry. From then on `REPLICA IDENTITY FULL` passed for the user's own. The step now fails if the
table has the identity after all, and the keeper plans again.
