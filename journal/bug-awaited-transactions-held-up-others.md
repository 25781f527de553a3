# Awaited transactions held up other writes

## What happened

A far transaction holds its connection for a round trip, so a few hundred a second fill any pool. Such loans already left
a ninth of the pool to single statements. With 3,000 clients in awaited transactions 150 ms away, 50 single writes a
second kept a p99 under 200 ms, and we took the matter to be closed. But that run had a large pool, and its single
writes mostly went to another table. Reading the queue showed two holes, and the simulator showed both with four
connections and 40 awaiting clients.

| Twenty writes sent at once | Answered in 2.5 round trips, before | After |
|---|---|---|
| Single statements, to the transactions' table | 7 | 20 |
| `BEGIN`, a write and `COMMIT`, sent together | 0 | 20 |

1. **A whole transaction waited in the line of the awaited ones,** since its text began with `BEGIN`. It needs its
   connection for a millisecond, and waited for seconds.
2. **Lines took equal turns.** One table's writes also leave a ninth of the pool free, in case they all wait for a lock.
   In a share of under 16 connections that limit is the same as the one on lasting loans, so a single write to the same
   table had no reserve. It then got one turn for each turn of a transaction, and so was held to their rate.

## The options

| option | against it |
|---|---|
| Count a table's lasting loans apart from its single writes | A lock could take all but one connection before it is noticed. |
| A larger reserve | It idles when there are only transactions, and a small share has none to give. |
| Single statements always first | A flood of them would starve transactions. |
| **Single statements first while lasting loans hold half of the pool** | Chosen. Either kind can have half, and whatever the other leaves. |

A group whose last statement ends the transaction now counts as a single statement. That is a guess from its words, but
it only picks the line: a loan that turns out to last is counted as one from its first answer.

`AwaitedTransactionsTest` has both holes, and the flood.
