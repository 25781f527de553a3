# Why the guarantees hold

This page gives the argument for each of the [guarantees](../../docs/guarantees.md). It uses the words that
[Architecture](../../docs/concepts.md) introduces.

## There is one order

Each commit has a timestamp above the last. The built-in database assigns it, and in front of PostgreSQL
it is a position in the WAL, plus an offset. The home nodes store a batch of commits, their rows and their log records as
one replicated entry. Only then is the batch read, sent to the sites or, by the built-in database, confirmed.

Each batch *closes* a timestamp for all 64 partitions of [the log](log.md): nothing at or below it will
ever follow, even after a restart or a change of leader. In front of PostgreSQL, [a seal](../../docs/design.md#the-mirror)
establishes this. Each frame of the log names the timestamp that it continues from, so a cache notices
any gap.

## Everything cached carries its proof

A kept result records the index ranges that its query read, even the empty ones, and an interval of
timestamps on which it is known to be right. The interval grows only when the cache checks the log against
those ranges, and it ends just before the first write that may match. Any part of the log that the cache
has forgotten counts as a match.

A result that was fetched from home is checked from its own snapshot on. So it makes no difference whether
it arrives before or after the writes that affect it. Held rows are brought forward by the same log, and a
query runs over them at one timestamp.

## A floor travels with each read

The node where a read enters sets its floor to the highest of three timestamps: the read's token, the one
that the staleness bound demands, and the one at which the node last joined the log. Any node may answer
from an interval that reaches the floor. The answer's label is the floor or the start of the interval,
whichever is later. So which cache owns which rows affects only speed.

## Freshness trusts no remote clock

A node notes the time on its own clock when it sends a probe. Home answers with the closed timestamp of a
batch that committed after the probe arrived. That timestamp covers every write confirmed before the probe
was sent, and a deposed leader cannot produce it. A read's floor is at least the answer to a probe that was
sent within the staleness bound.

With no such answer the node serves nothing itself. It sends the read home, where the same proof is made
for that read alone, or refuses it with `72000`.

## Writes wait only for home

Home keeps the log for a limited time, and does not wait for any cache to take it. A cache that falls
further behind drops everything and joins again. A cache reads its [disk](../../docs/operations.md#a-caches-disk) only once that has
caught up with the log of the same history, so the disk gives no answer that memory would not.

## A statement carries what it assumed of the schema

A node reads a client's values using its own copy of the schema, which may be old. So the statement
travels with a digest of its parameter types and result columns. Whichever node runs it plans it under the
schema of that snapshot or commit, and refuses it if the digest differs. The first node then
[reads the values again](../../docs/reference/built-in.md#transactions). For a write, the refusal is recorded as
its outcome, so no copy of the refused attempt can commit.

## A write applies at most once

A write that is passed through to PostgreSQL is sent once and never again.

A write to the built-in database carries an id, which commits together with its outcome. A repeat gets the
recorded outcome, and an id that is too old is never run. A node that has not yet sent a write fails it with
`53000`. Once it has sent one, it reports only a recorded outcome or `08007`.

## Transactions are checked at home

When a transaction of the built-in database writes, home runs each read that it made at a cache again, at
that read's label, to learn its ranges. The transaction commits only if the log from that label to the
commit does not touch them.

## There is one history

The log, probes, results from home and neighbours' replies all name the database's history. A restore or a
rebuild starts a new one. A cache that meets a new history drops everything, and a token for commits that
the built-in database has lost gets `22023`.
