# Comparing the mirror with PostgreSQL

## The problem

`SAVEPOINT`, an upsert of 12,000 rows, `ROLLBACK TO`, `COMMIT`: PostgreSQL had 1 row, and the mirror 10,084,
for good, while `status` said that all was well. PostgreSQL 15 and 18 mark a subtransaction as streamed only
if it has changes in memory at that moment. One that was spilled first has none, so no abort is sent.

Three things were wrong. The stream was believed. Nothing ever compared the copy with its source. And where
we knew that we had lost track, the only remedy was a new copy under new index ids, which emptied every
cache of that table too.

## The rolled-back rows

| option | why not, or why |
|---|---|
| Turn streaming off | It gives the right rows. But 3M rows of an *unpublished* table then hold up every heartbeat for 6 s, against 0.07 s. |
| Distrust any streamed transaction that has subtransactions | Every large transaction with a savepoint or an exception block would cost a comparison. |
| **Ask `pg_xact_status`** | One query, and only for a commit whose subtransactions' rows came early. An abort is in the commit log before its parent's commit is written, so "not aborted" is final. |

Copies that the last release made are made again, by raising the version in every table's shape.

## How to compare

These were weighed by reasoning, and the last was built.

| option | trouble |
|---|---|
| Hash ranges of keys on both sides | Home must print values exactly as PostgreSQL does, and a hash of a row's text is more work there than sending the row in binary. Home is beside PostgreSQL, so the bytes that hashes save are cheap. |
| Read ranges of keys, and merge with the store | It finds missing and extra rows in one pass. But the store orders text by bytes, and PostgreSQL's index by its collation, so most text keys have no common ranges. And random keys read the heap at random. |
| Read pages, and count rows to find extras | Rows move between pages while they are read, so a count is exact only under one long snapshot. |
| Read only rows whose `xmin` is new | Cheap after a lost slot, but blind to deletions and to anything that went wrong earlier. It would be a second mechanism. |
| **Read pages, then look up the stored keys that were on none** | Exact for any key, in short snapshots, with bounded memory. |

The keys that were seen are kept as salted 64-bit hashes. That set only saves look-ups: when its memory is used
up it takes no more, and the answer is the same. A Bloom filter would be smaller, but it errs the other
way, and would leave a deleted row in place.

The hard part was large values, which an update leaves out if it has not changed them. A copy parks such rows
until a later snapshot completes them. In a repair that never ends for a hot row, since each update parks it
again. So a comparison tracks columns and not rows: whatever the stream has not written during a window is
taken from that window's snapshot. Only a row that changes its key, or is missing, needs a look-up of its own.

## How the sites keep their rows

Parking a table's rows at each site and sending a difference later would have needed a new protocol. Instead the table
stays in the catalog, so its log flows as ever, and only the name stops leading to it. No code at the sites changed.

A served table in which one wrong row is found is withdrawn and compared at full speed, and not just mended
in that place. Wrong rows come in runs, and half a repair is a state that PostgreSQL never had.

## When the caches must still be emptied

A lost slot used to start a new history. The reason was a home that runs on an old copy of its disk: caches
may then be ahead of it, and a difference from home's rows is not a difference from theirs. That is ruled out if this
tenure has already resumed the stream, or if an invalidated slot's confirmed position is not beyond the anchor. Only
otherwise is there a new history, and even then home keeps its rows.

## A stream that cannot go on

An array of a type with no binary form ends the stream, and that position was retried for ever. Reading
on in text would save the other tables a comparison, but mends only this one cause, and needs a second decoder for every type.
Instead any five streams in a row that end before a seal, for whatever reason, lead to a new slot.
