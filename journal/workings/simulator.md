# The simulator

The simulator runs the shipped code of the store, the log, home, the caches and the SQL port on one thread,
under a clock, network and disk that follow from a seed. Clients send random statements in the
PostgreSQL protocol while faults strike and schemas change, and every answer and every error is held
against a model. The same seed on the same commit gives the same run.

```sh
./tidemark simulate                          # seeds 1 to 1,000, on all cores
./tidemark simulate --first 5000 --seeds 100000
./tidemark simulate --replay 5274            # every fault, commit, read and log line of one seed
./tidemark simulate --site-nodes 150 --seeds 1
```

It needs a checkout, and exits with 1 if a seed fails. `./tidemark test` runs 300 seeds.

## What a run does

1. Start one or three replicas and up to seven caches in up to three sites. Create and load one to
   three tables.
2. For 4 to 9 simulated seconds, send reads and writes through any node, with faults after the first.
3. End the faults. Four seconds later every cache must be ready; then each must take a write and
   serve a repeated read inside its site.

| Drawn from the seed | Range |
|---|---|
| Tables | Single and composite keys of integer, bigint, text, uuid, date or numeric; unique and secondary indexes; NULLs; narrow and wide rows |
| Queries | Points, ranges, empty ranges, `IN`, `OR`, inner and left joins, subqueries, `DISTINCT`, aggregates, top-N, a division that fails when no row matches; `information_schema` |
| Writes | Inserts and `COPY` with or without a list of columns, upserts, deletes, key changes, whole-table updates; transactions in one request or several, with cached reads first |
| Schemas | Indexes made and dropped, columns added, `TRUNCATE`; tables dropped and made again with columns in other places, or of a type that reads the same literal differently: `'007'` as integer or text, a noon as date or timestamp |
| Protocol | Pooled connections; simple queries, unnamed and named statements; text and binary parameters, with types declared or inferred; pipelines of reads and of transactions |
| Reads | No token, one's own, anybody's newest, one never issued; staleness from 0 to 2 s; pinned snapshots |
| Limits | Cache memory from 16 KB to 16 MB, with and without held rows. Bulk thresholds, backlogs, log retention and home's budget are often tiny, to reach paths that need millions of rows otherwise. |
| Caches' disks | Writes lost or torn in a crash; a damaged, full or slow disk; an old copy of any cache's disk, perhaps from another history |
| Process faults | Caches and replicas killed, powered off or paused; all replicas at once; applied data lost; a wiped disk; slow worker threads |
| Network faults | A node, a site or the replicas cut, one way or both; up to 20% loss, 30% duplicates and 1.5 s of reordering; `slow`, `lag` and `stall` |
| Others | A node's wall clock jumps up to ten minutes either way; a machine is paused with its elapsed-time clock standing still; a backup is restored |

## What it checks

The model is plain Java and shares no code with the planner or executor. It takes one thing from the
durable log, which transaction committed at which timestamp, and works out the data by itself. Most
transactions add a row to a table of receipts for that purpose.

| Promise | Meaning |
|---|---|
| `RESULT_MATCHES_LABEL` | Rows and columns are the model's at the label, and home has closed that timestamp. |
| `LABEL_COVERS_TOKEN` | The label is at or above the token, and equals a pinned snapshot. |
| `STALENESS_BOUND` | It covers every commit that was durable `max_staleness` before the read began, in true time. |
| `SCHEMA_IS_FRESH` | A catalog query shows a schema that covers the token and the staleness bound. A `Describe` shows one that covers the token. |
| `RECOVERED_WATERMARK` | A label is not below where the cache had last joined, either when the read arrived or when its session got the answer. |
| `ONE_HISTORY` | A token lost in a restore is not honoured in the new history. |
| `CONFIRMED_WRITE_IS_SAVED` | A confirmed write is in the durable log, at its label. |
| `WRITES_WAIT_ONLY_FOR_HOME` | Home confirms a write with every cache stopped. |
| `WRITE_APPLIES_ONCE` | Nothing commits twice, or unasked. |
| `ERROR_MEANS_NOT_COMMITTED` | A write that got any error but `08007` never commits. |
| `SERIALIZABLE` | All that a transaction read, from caches too, is what it would have read alone at its commit. |
| `ERROR_HAS_CAUSE` | The faults explain each error, or a state that the statement may see does: for a read, one that covers its token and bound; for a write, one from after it was sent. A transaction sent whole never gets `40001`. |
| `ANSWER_IN_TIME` | A running node answers all that a client sent in one write within 5 s, unless home was still running the write in the last 3 s. A pipeline's time starts again when the node gets something that it waited for, and never when it gives up. Each read that a session asks for is also answered within 5 s, and no request twice. |
| `SERVICE_RETURNS` | Step 3 above. |

## Overload

`SpikeTest` runs the same code with a home whose workers, or whose one thread, take time over each read.
One of two sites then raises the load to three times that capacity for 15 s. From 5 s into the spike
home must spend 80% of its capacity on answers that come in time, and answer 99% of the other site's
reads. From 5 s after it, every read must be answered.

`FallingBackTest` runs the pool's limits against a model of PostgreSQL whose cores the reads share with the WAL sender. A
stall must be over 5 s after its cause, and meanwhile reads must get 70% of the time that writes leave.

## Sealing

`./tidemark simulate --sealing` runs the shipped [seal protocol](../../docs/design.md#seals) between
a model of PostgreSQL and a model of the store. Between any two of its calls, transactions begin, enter
the WAL and become visible in different orders. Migrations and grants pass unstreamed, other roles imitate
heartbeats, and transaction ids wrap. Home or the server crashes, the slot is lost or made again, or the
server goes back in time and uses its positions and ids again.

Every seal must hold exactly the visible writes up to its position, and every migration that a token
below it covers. A proof must cover all that was confirmed before it was asked for. Timestamps must rise,
no fault but a lost place may cost a copy, and every table must be served in the end. Decoding rows,
copying pages and the pool are left to [`--postgres`](../simulating-postgres.md).

## What it leaves out

Ratis, RocksDB, QUIC, TLS, passwords and HTTP do not run in it. Its clients ask for results only as
text, and use no named portals, row limits or cancel requests. A stand-in for Raft gives the
replicas the same guarantees and no more, deposed leaders included. Tasks of different threads
interleave, but never overlap, so it finds no data races. Computing takes no time. `./tidemark check`
covers these on real processes.

## Planted bugs

`testing/simulator/planted/` holds bugs as patches. `testing/simulator/planted/try` applies each to a copy of the
last commit and shows that the simulator fails; given a command, it tries that checker instead.
[The journal](../simulator.md) says what caught each.
