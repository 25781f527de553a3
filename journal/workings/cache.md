# The cache

A cache node keeps two things: **results**, each with the proof of when it is right, and **rows**,
from which it makes results by itself. Both are in memory, and rows can be [on a disk](../../docs/operations.md#a-caches-disk) as well.
Neither needs configuring.

## Results

A result is kept under its statement's shape and parameter values; literals count as parameters. It
records the index ranges that the query read. A write closes it only if the row's old or new key is
in one of those ranges, the row passes that scan's conditions, and the write inserted it, deleted it
or changed a column that the scan uses. The check is made when the result is next wanted, so a write
costs the same however many results it affects.

A closed result is patched or made again from held rows if possible. If not, the node asks home for a new one, which is called a refill. Meanwhile the old result still serves
the reads that do not need to see the write. Queries that use `now()` or chance are never
kept.

### Patching

To **patch** a result is to work out again only those of its rows that writes have touched: two hotels of a
city's hundred, say. A node can do that for a result that it made itself, if each row of the result stems from
one row of the *driving* table, the one that the query reads first. The result keeps half as many rows again as its `LIMIT`, and at least eight, to replace
those that drop out. A join with a `LIMIT` is prepared for this at its first run, and any other query
once a write has closed its result, if it reads 150 rows or more.

| patched | run again whole |
|---|---|
| `ORDER BY ... LIMIT` that needs a sort | a `LIMIT` that an index's order serves |
| joins and left joins through an index | hash joins, subqueries, `DISTINCT` |
| `GROUP BY` the driving table's primary key, with any aggregates and `HAVING` | other groupings, and aggregates over all rows |

It is also run whole when its spare rows are used up, when a patch would cost more,
after a bulk change to the driving range, or if its rows and their sort keys take over 64 KB.
`tidemark_patches_total` and `tidemark_recomputes_total` count the two.

## Held rows

The database divides each index into **blocks** of a few thousand rows. Rendezvous hashing ranks a
site's nodes for each block. The first is its **owner**, and the second is on another machine if there is
one. Nodes with the same `--host` count as one machine. A secondary index is held with whole rows, so
it costs as much as its table.

Once an index has been read eight times (a small one, once), the site fetches it ahead. The owner gets
a block from any replica of the database, and other nodes get it from the owner. Home and the owner keep a
compressed block for 8 s, so it is read and compressed once for all the nodes that are cold together. How much a node holds follows from its memory, or from its disk if that is larger:

| the indexes in use fit in | each node holds | a read |
|---|---|---|
| one node | everything | is answered where it enters |
| the site, twice | the blocks for which it ranks first or second | takes at most one hop, and a dead machine's share is already held |
| the site, once | the blocks that it owns | takes at most one hop; a dead node's share is fetched again |
| less | its blocks of the indexes that are read most for their size | may go home, and its result is kept |

A query runs whole on the owner of its first range, which gathers any other rows that it needs from
its neighbours and keeps them. Results and rows that are read often are also kept where they enter.
If a range that the site did not plan to hold is missed twice, the node fetches it from home, together with
all rows that have the same value in the index's first column.

A query that takes more than a millisecond, or reads more than 4,000 rows, moves to a worker thread, so
that it does not hold up other readers. Equal reads share that run. A query that takes a worker more
than 1.5 s, or reads more than 500,000 rows, runs at home instead. Each 64 bytes of a row count as
one more row. The result is kept as usual.

| flag | effect |
|---|---|
| `--memory SIZE` | The budget. Rows take up to 80% of it, the recent log about a sixteenth up to 64 MB, and results the rest. A result that has been idle for 20 s is dropped if a write has closed it. |
| `--pin TABLE` | Fetch all the table's indexes at once, before any other. |
| `--exclude TABLE` | Never hold the table's rows. Results that read it are still kept. |
| `--hold-rows=false` | Keep results only. |

## Rows on disk

A cache's [disk](../../docs/operations.md#a-caches-disk) is one file of compressed blocks, which is copied on writing. Every few seconds it is saved
together with the history, the timestamp and the list of ranges that are complete. Whichever save a crash goes back to,
the file therefore holds exactly the rows of those ranges at that timestamp, and home's log supplies the rest.

A change from the log waits beside its block, which is rewritten once it has many. One thread writes, a little behind
the log. A query brings the rows up to its own timestamp from the recent log in memory. An event loop reads the blocks
that are in memory, and leaves a query that needs any other to a worker.

If all planned rows fit in memory, the disk is read only at a start. If not, whole indexes take up to a
quarter of the memory for rows, those that are read most for their size first. They share that with the few rows that
small queries have looked up. The rest goes to the blocks that are read most.

An index is held only if queries read it, and it is held with whole rows. A table that is read through
two indexes is on the disk twice, and each read finds its rows in one place.

## Going home

However many clients want the same result, each node, each site and home run only one refill of it at a
time. Home also keeps recent results for all sites.

A far site sends its misses to a follower, so that they cannot crowd out the leader's commits and
log. All sites choose the same one, and pass it over for 5 s if it is silent or behind a read's floor.
Reads that need a proof of freshness or a past snapshot go to the leader. Each replica keeps a site to
the budget below by itself. Rows that are fetched ahead come from both followers, and from the leader
only while neither gives any.

Four limits refuse reads that would have to leave a node.

| limit | when | what is refused |
|---|---|---|
| The site's budget | It wants to forward more than [home now allows it](overload.md#more-reads-than-home-can-answer). | The excess, with `53000`, by the node itself. Home divides 95% of the budget among the site's nodes by what each wants, and its answers tell them their part. |
| The node's CPU | Its thread has run 10 ms late for half a second, and 256 reads are already away. While rows are on their way, it must be a second late. | Reads that it would have to send away and is late in getting to, with `53000`. Reads that it can answer itself are never shed. |
| A silent or choked link | The site has no proof of freshness from the last 2 s. | All but 200 reads a second, with `72000`. |
| Catching up | For up to 5 s after such an outage, while the log is over a second behind what reads need. | All but 200 reads a second on each thread, with `72000`, so that no queue of clients outlasts the outage. |

Apart from its reads, a site may fetch 7,500 ranges a second, or a quarter of `--site-reads` if that is less.

## Threads

A cache is one process for each machine. It holds one copy of the rows and of the results, which all
its threads share.

| Thread | How many | What it does |
|---|---|---|
| The node's own | One | Applies the log, fetches rows, and talks to other nodes. It also keeps the reads that have to wait for something. |
| Gateway, HTTP | One each | Carry what is passed through to PostgreSQL, and serve the HTTP port. |
| Event loops | `--threads`, by default one for each core | Each serves some of the SQL connections, and answers their reads from kept results and held rows. |
| Workers | As many again | Run the queries that would keep a loop busy for more than a millisecond. |

When there are as many loops as the process has cores, each loop keeps to one of them, and while
requests come close together it polls for 40 µs before it sleeps. The JVM's garbage collector,
the workers and the disk's threads run at a lower priority, so they mostly use what the loops
leave; the workers do so only after the first 20 s. On a machine that has other work, give the cache its own cores, or fewer `--threads`.

Connections are divided into groups, called lanes, of which there are four for each loop. Twenty times a
second the node compares how busy its loops are, and moves lanes from busy loops to idle ones.
`tidemark_lane_moves_total` counts the moves.

After each frame, or message, of the log, the node's thread publishes a **frontier**: a timestamp, with the
catalog that is in force there. A loop reads at the newest frontier and takes no lock. If the next
frame has already changed a row that it reads, it takes the row's earlier form from the recent log.
So the log never waits for a reader, and a reader never waits for the log's thread.

QUIC, the protocol between sites, and the built-in database have threads of their own. Protocol code is handed its clock, network
and randomness, and [the simulator](simulator.md) runs it unchanged.

## EXPLAIN

With the built-in database, `EXPLAIN` shows how a cache would answer. In front of PostgreSQL it is passed
through, so use [`tidemark.queries`](../../docs/local-reads.md#finding-the-statements-that-leave) there.

```
EXPLAIN SELECT price_cents FROM nights WHERE hotel_id = 7 AND night = '2027-03-01';

 Scan of nights by nights_pkey
   Range: [7, '2027-03-01']
   Partitions: [45]
 Owner: eu-2
 Result: not kept on this node
 Refill: locally, from held rows
```

It runs the query over the rows that this node holds, and asks nobody else. The later ranges of a
join appear only as far as those rows lead.
