# Overload

No query or client should take a node down, or stall clients that have no part in it. So work is
limited by the bytes and the time that it takes, and it stops when nobody waits for it. On this page a *replica* is
one of Tidemark's home nodes.

## More reads than PostgreSQL can answer

A read **falls back** to PostgreSQL when its site would answer it if the log were keeping up, or if its table had been
copied. Those reads must not slow the mirror, or still more would fall back. So PostgreSQL's time goes to these, in this order:

1. Writes, which may hold all but a sixteenth of [the pool](../../docs/pool.md#waiting-for-a-connection).
2. The mirror's stream.
3. Reads that only PostgreSQL can answer. They may hold three quarters of the pool, and one site's five eighths.
4. Reads that fall back.

Home times a trivial statement, and lets as many reads run at once as leave that prompt. `tidemark_pool_read_limit` shows the number.
It binds reads that fall back, and the others too while the mirror is 0.3 s behind. If a queue stands, home divides what
PostgreSQL is getting through among the nodes, and they refuse the rest at once with `53000`.

A node also keeps your own pool free. It refuses a read that falls back once three quarters of a login's connections wait for PostgreSQL, if
that connection also carries writes or local reads. While home is silent, 32 statements wait for it and further reads get `72000`.

## Large results

A result of up to 1 MB comes from home in one message, and caches may keep it. A larger one comes in
pages of 256 KB, all from one snapshot. The query runs only as fast as its client reads, so a
`SELECT` or `COPY ... TO STDOUT` may return a table of any size. A cache that holds the rows makes
results of up to 8 MB by itself.

| | Limit | Beyond it |
|---|---|---|
| Large results that one replica is sending | 128 | `53000`, unless one has been left unread for 10 s. That one then gets `72000`. |
| A large result that is left unread | 10 minutes | `72000` |
| Pages on their way to one client | 4 MB, and 32 MB for a node's clients together | The query waits. |
| Sorts, groups, joins and results of all reads on a replica | A sixth of the heap | `53000` |
| Results of a transaction that writes, `RETURNING` included | 64 MB for each message of statements | `54000` |
| Such results over 64 KB, from all clients together | 64 MB a second | `53000`, and nothing is committed |

If the replica fails in the middle of a large result, the client gets `72000` after the rows that it
has had. A query that sorts before it returns a large result is run twice, since its size shows only
at the end.

## Stopping work

A `statement_timeout`, a cancel request or a closed connection stops the statement wherever it runs:
on the cache's workers, on a neighbour, or at home. A query that several clients share stops when
the last of them has gone. If a whole cache dies, home stops its work within 5 s.

A write is stopped too, unless it has committed or is small enough to commit at once. Home records
`57014` as its outcome, so no repeat of it can commit later. The client waits for home's word, and
gets either that error or the write's success.

## Long statements

A statement at home runs for 2 ms, and then takes turns with other long ones on half of the
replica's cores. The one that has run least goes first. Short reads and small commits have threads of
their own, and never wait for a long statement to end. A cache moves a query that takes over 1 ms
to a worker thread, and a connection yields its event loop after 0.3 ms.

Work on large texts, arrays and JSON counts by their size, so a statement takes turns and can be stopped
in the middle of a row, even of one `LIKE`. The values that a row's expressions make count towards
the statement's memory.

A query that names no table is answered by its connection, unless its functions go through more than
512 KB. It then runs like any other read. One that also calls a session's function, such as
`current_setting`, cannot move, and fails with `54000` beyond 4 MB.

A scan jumps over long stretches of deleted rows once it has met them, so a table that is used as a
queue does not slow down.

## More reads than home can answer

A replica measures two delays, and refuses reads with `53000` only while one of them stays too long.
Neither needs a setting.

| What is short | The sign | What happens |
|---|---|---|
| Cores for queries | A new query would wait over 400 ms, or four times its own length, and that has lasted a second. The replica knows how long each shape of query has lately taken. | It refuses queries of that cost at once, from the sites that cause more than an equal share of the wait. Cheaper queries go on. A query that has not started after 3 s is refused too. |
| The thread that takes requests | Work has waited 50 ms for it, for a fifth of a second. | It divides what the thread has been handling among the sites, and tells their caches, which refuse the excess without a round trip. A site that wants less than an equal share gets all that it wants. |

`--site-reads` is a ceiling on the reads that one site may send in a second, 200,000 by default. Lower
it only to protect something that a replica cannot measure, such as a link that you pay for.

| Metric | Shows |
|---|---|
| `tidemark_db_reads_under_way`, `tidemark_db_query_bytes` | Queries that wait or run, and the memory that they hold |
| `tidemark_db_reads_shed_total` | Queries refused for want of cores |
| `tidemark_home_site_read_limit` | The reads a second that each site may now send |
| `tidemark_home_cursors` | Large results that are being sent |

## Long texts

A message or HTTP request with over 16 KB of SQL is parsed and planned on other threads than those that serve clients.
Its connection waits meanwhile, and `statement_timeout` does not count that time.

A statement that is still over 64 KB once its literals are taken out, such as an `IN` list of 9,000
values, always runs at home. In front of PostgreSQL, any text over 64 KB is passed through. To have
caches answer such a read, send the list as one array, with `= ANY($1)`.

A node parses one such statement at a time. One that has waited 2 s for a thread, or 2 s for its turn,
gets `53000`. So does one of over 65,000 words and symbols, unless the heap has 800 bytes free for each.

The same threads read parameters of over 64 KB that have arrays or JSON, and run queries of the
catalog and of `tidemark.queries`. These too get `53000` after waiting 2 s.

A script or pipeline of many statements is planned in turns of 0.3 ms, and is still sent home whole. A cache
plans new queries of over 4 KB at 128 KB a second, and lets home run those beyond that. A statement
whose plan is far larger than its text, as when `WITH` queries use each other a thousand times, fails with `54001`.

In front of PostgreSQL, a pipeline with over 128 KB of new SQL is passed through, and so is a read with over
256 KB of arrays or JSON. A connection that has kept its event loop for 20 ms waits after each such turn, its own
or another's, so that lighter clients get in between. Statements that are passed through share the
pool's connections, so enough slow ones make other writes wait for one.

## Memory

[Deployment](../../docs/reference/limits.md#a-nodes-memory) gives the size of a node. Within its heap, each thing that clients can make
it keep has a limit.

| What | Limit | Beyond it |
|---|---|---|
| Connections' messages, prepared statements, writes under way and unsent results | A fifth of the heap | The connection that holds most is closed with `53200`. |
| Requests that wait for home | An eighth of the heap, up to 256 MB. Those over 64 KB may take three quarters of that. | `53000` |
| A cache's queries that need over 1 MB | About an eighth of the heap together, and 32 MB each | The query runs at home. |
| A replica's queries | A sixth of the heap | `53000` |
| A replica's [open transactions](database.md#limits) | Five sixteenths of the heap, and 64 MB for small ones | `53000` |

While less than 192 MB and less than a quarter of the heap is free, the collector has fallen behind, and
a full heap would stop every client. Large queries then run at home, and very long texts wait up to half
a second. With the built-in database, a connection that holds over 128 KB also pauses for 0.1 s before each turn.

Plans are counted in bytes. Each cache of plans holds 64 MB for the current schema and 1 MB for an
older one. In front of PostgreSQL each event loop has its own, of at most a 48th of the heap. A prepared statement whose plan has been dropped is planned again when it next runs. Plans
that kept results need count towards `--memory`.
