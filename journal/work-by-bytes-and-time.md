# Limiting work by bytes and time

## The problem

Release 0.1.0 limited work by counts: so many reads waiting, so many plans, so many transactions. Legal
traffic got past each. 400 clients that each read 30 MB ran all three replicas out of memory, and 10,000
shapes of query did that to a cache in 78 s. Four slow reads ran on for 60 s after their client had
left. One `ILIKE` over 5,000 wide rows froze a node for up to 1.5 s. A queue table fell from 1,459 pops a
second to 8 after a million deletes.

The first five decisions below are recorded from the code and its commits. Their alternatives were
weighed by reasoning, and we have no runs of them.

## Decisions

**Large results are pulled.** A smaller limit on results would have been safe, but no table could then
be exported. So a result over 1 MB leaves home in pages, and the query waits while its client has no
room. The size shows only once the query has run that far, so a read is first tried whole, which keeps
small results shareable, and is then run again in pages. The price is that a large sort runs twice.

**A reply knows whether it is wanted.** There is no cancel message for each layer. Every `Reply` has
`isWanted()`, shared work is wanted while any of its waiters is, and home asks about slow requests each
time that it says it is still working. A write that is given up gets `57014` as a recorded outcome.
Just dropping it would let a repeat that is still on the network commit it later.

**Statements keep their threads, and share the cores.** The executor is recursive and cannot be
suspended. `TimeSlicer` therefore parks a long statement's thread between slices, and hands a fixed
number of turns to whichever has run least. Parked threads are limited to 512.

**Scans remember deleted stretches.** RocksDB steps over each deleted key until compaction drops it, and
old snapshots put that off, so compacting sooner is no cure. `Gaps` records ranges that a snapshot has
shown to be empty, and every put cuts them.

**Large `RETURNING` results stay out of the log.** Outcomes are replicated so that a new leader can
answer a repeat. At 3 MB each they filled the store of outcomes, and other clients' commits failed. Only
4 MB a second now go into the log. The leader alone keeps the rest, so after a change of leader such a
repeat gets `08007`.

## What a second look found

With those examples passing, we tried some 25 other kinds of legal traffic. Each ran for 8 s against a cache
of 256 MB (a heap of 896 MB) and against a replica of 1 GB (a heap of 3 GB), beside one client that
committed and one that read. The machine had a load average of 80 to 200 on 32 cores, so the times are
upper bounds. Sorts, windows, recursion, unread results and idle connections were already bounded. These
were not:

| traffic | before | cause | after |
|---|---|---|---|
| 30 clients, `IN` lists of 200,000 values | The cache ran out of memory; at a replica, commits waited 10.7 s | Each event loop parsed one | Most get `53000`; the slowest commit took 41 ms, and the slowest hit 0.9 s |
| 30 clients, `VALUES` of 50,000 expressions | Hits waited 11.8 s, commits 12.9 s | The same | 0.5 s and 45 ms |
| 100 clients that stream inserts of 200 KB with no `Sync` | The cache ran out of memory | A write on its way home was kept twice more and counted in no connection. The limit on all of them was 256 MB whatever the heap. | The greediest are closed; the slowest hit took 0.4 s |
| 150 open transactions, inserting rows of 1 MB | The replica ran out of memory | What a transaction had read kept each statement's arguments | `53000`; the slowest commit took 0.3 s |
| `LIKE` with a pattern of 80,000 characters on a text of 400,000 | Hits waited over 15 s | One match cannot be interrupted | `54000`; 32 such clients still held hits up for 1.6 to 2 s |

Reading the code for the same kind of fault found three more. Small open transactions were limited
only by their number, 20,000, at 128 KB each. A large one was checked against the budget only after
each megabyte, so 1,024 of them could hold a gigabyte unseen. And each of a cache's workers could take
32 MB, so its need for memory grew with its cores and not with its setting.

### Long statements

Parsing is linear, but heavy. A list of 10,000 values took 22 ms and allocated 22 MB; one of 200,000
took 336 ms and 457 MB, nearly all of it the grammar's tree. Only 15 MB was kept. Such a shape was
also too heavy for the caches of syntax and plans, so it was parsed again at every step of its way.

- *A lower limit on tokens* would have broken bulk inserts that worked in 0.1.0.
- *A short cut in the grammar for plain values* would shrink the tree for lists, but not for rows of
  expressions, and it bounds nothing. Not built.
- *One long parse at a time, away from the event loops*, is what we built. The connection owns the plan
  and is charged for it. Caches and the replica's own thread treat a long shape as no query of theirs,
  so after the port only home's workers plan it.

### Wrong guesses

- Moving the parse off the loops **caused** a new failure: 100 clients with literals of 4 MB now ran the
  cache out of memory. The busy loop had been their back-pressure, and the three copies of each literal
  had never been counted. They are now.
- The first version had no bound on the wait for the parser, and parsed twice. Of 30 clients none was
  answered in 13 s. Now the planner finds the last long parse, and a wait of 2 s ends in `53000`.
- We took the replica's death for budgets that overlapped, and tightened the connections' accounts. It
  died again. The collector's log showed 2.66 GB live for 1.15 GB of rows, which pointed to a second copy
  of every statement. Past 32 MB of arguments, a transaction's reads now lose their filters and keep only
  their key prefixes, which errs towards a conflict.
- All of those runs had a nearly empty cache. With its 256 MB full, the streamed inserts killed it again, and
  so did five kinds of traffic at once. Closing a connection had taken its memory off the books without freeing it: its
  write was still on the way home, and the reply held the whole connection. A request now keeps only its
  message, and connections get a fifth of the heap in place of a quarter. The full cache has survived each
  run of both since.

## What is still weak

Five kinds at once, from 944 clients, no longer kill either node. But hits at the cache waited up to 7 s,
and commits at the replica 4.7 s. The cache's collector logged 60 to 88% of the heap live, and stalls of
0.7 s: the budgets together come close to the whole heap. A very long parse now starts only if the heap
has room for it, and the slowest hit takes about 4 s.

Sixteen clients that each sent 20,000
differently shaped statements in one message held hits up for 8.8 s, probably because the look ahead plans
a whole transaction in one step.

A [later round](cost-within-a-row.md) confirmed that, and took up these and the slow `LIKE`.
