# `now()` inside a transaction

## The problem

psycopg and JDBC put reads in transactions, so `expires > now()` cost two trips: the query and its `COMMIT`. PostgreSQL fixes a transaction's time at [its hand-over](bug-transaction-begins-late.md), and cannot be given an earlier one.
A site that answered by its own time, and handed over later, would show one transaction two times.

## Options

The site may answer only with rows that are the same for every time that PostgreSQL can still choose. We allow 30 s from the log's clock.

| Proof | |
|---|---|
| Run the query at both ends, and compare the rows | `starts <= now() AND ends > now()`, a `LIMIT` or a sum can differ in between. Both runs would also need one snapshot. |
| The same, for queries that can be shown to lose rows only | It leaves out `LIMIT 1`, views and policies. Not built. |
| **Evaluate each comparison at both ends, and give up if they differ** (`TimeSpan`) | One run, and any query around it. |

Such a query has a second plan, in which the clock may occur only as `current_date`, or on one side of an inequality with constant intervals added. Adding a month or a day can jump, so the span must still be 30 s long afterwards.
The wider of the two comparisons stays as a plain condition, so that an index on the time still serves.

## Keeping to the span

Failing a late hand-over would fail a slow job at every retry. So after 10 s the site hands the transaction over by itself. It sends a Sync, since even an empty Query would end the client's unnamed statement.
If home refuses or is away, it tries again each second. The hand-over also carries a check of `now()`, which ends the session if no try succeeded in time.

That hand-over restarts PostgreSQL's count of idle time, and at first it counted as activity in the site too. A timeout of 11 s struck after 21 s. The site now keeps its own count until the client next sends something.

## Result

`BEGIN`, a read by key with `expires > now()` and `COMMIT` take no trip. A query that selects the time, or meets a row whose time lies in the next 30 s, is passed through as before. So is any use of the clock after the hand-over.

`TransactionTimeTest` has PostgreSQL repeat each query within the same transaction. Without the comparison of the two ends it saw 29 rows and then 14.
