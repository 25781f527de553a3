# Random pipelines, judged by PostgreSQL's rows

[The generated sessions](generated-sessions.md) compare every reply with PostgreSQL's, so their sessions must take turns, and
nothing may go wrong. That leaves out where the worst bugs about writes were: a pipeline that crosses transactions, a full
pool, a cancel, and a lost connection. Under those no reply is the one right reply, so `GeneratedOutcomesTest` judges
something weaker that always holds: what a session is told of a write is what PostgreSQL has.

## How it judges

Ten sessions share a pool of four. Each makes whole transactions and cuts them into groups at random, so a group may begin
with a `COMMIT` and end in the middle of the next transaction. A group goes as one Query or as a pipeline, sometimes with a
Flush in its middle. Sessions cancel and hang up. Meanwhile server processes are ended, the table is locked until the pool
refuses, and the site is cut off.

`ToldOutcomes` reads only the replies, as a driver would. A write is committed, in doubt (`08007`, or no answer), or else not
applied. Its table has no key of the client's, so a write that is applied twice shows twice. Each read of the session's own
rows, and PostgreSQL's rows at the end, must have all that is committed and nothing that was not applied. Each row also stores
a custom setting, which must be the one that the replies imply. A failed transaction must stay failed, and each error must be
one that a fault or the statement explains.

## What was tried

| Version | On the snapshot c7923c7b | On today's code |
|---|---|---|
| Sessions read only their own rows; no lock; no Flush | Passed, with 600 sessions | Passed, with 2,500 |
| Unexplained errors fail it too | Not run | Failed once in 2,500: [a needless `42704`](bug-tokens-of-held-sessions.md) |
| Read-only transactions read a row that all change; the lock; the Flush | Failed with 130 sessions: two writes that got `40001` had committed | The same `42704`, once in 1,200 |

The first version looked thorough, and could not find the worst bug that was known. That took another session's write between
a read and its commit, and sessions that keep to their own rows never conflict. Only the run on the old code showed it. The
`42704` was in the first run's list of SQLSTATEs, which nothing judged; I saw it there by luck.

The timing is the machine's, so a seed does not replay a failure. It prints the session's whole story instead. It runs until
it has met a cancel, a refusal, a commit in doubt and a clean loss, so a slow machine makes it longer and no weaker.
