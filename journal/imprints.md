# Who waits for a write

## The problem

An application that changes only its connection string carries no tokens, so its connections
[share one](shared-token.md). That token was kept for each table. Every read of a table therefore waited for a
seal after any write to it through the same node. Our own figures never showed this, since `bench` carried tokens.

With 75 writes a second through each cache, and 3 ms between home's machines, a seal takes 15 to 30 ms. One is
then nearly always due, and 38% of all reads took over 5 ms.

## Options

| where the knowledge comes from | for | against |
|---|---|---|
| Faster seals alone | Helps tokens too. [Built.](time-of-a-seal.md) | Every read of the table still waits, and a wait costs several times a hit. |
| Home sends each commit's keys as soon as it has decoded it | Exact for any SQL, triggers included | The reply leaves first, so every read still waits about a millisecond, and longer when that packet is lost. The old rows, which secondary indexes need, are only in the store. Not built. |
| The planner's own plan of the write | Types and ranges exactly as for reads | One function that sites lack, anywhere in the statement, loses everything. Not built. |
| **The statement's tree, read for bounds only** | A part that cannot be read costs only its own bounds | A second, small reader of values, which has to err wide |

## What was built

An `Imprint` has the columns that a statement assigns, and bounds on its rows before and after. Only integers,
dates, UUIDs, booleans and ASCII text give bounds, since no setting changes how those are read. A loop runs the
read as usual, and then lays the ranges that it scanned against the imprints that the log has yet to bring. If none
meets, the answer is the same as if those writes had been applied to its snapshot, and it is sent.

`UPDATE orders SET status = $2 WHERE id = $1` says nothing of the order's customer, so by its bounds alone it would
stop every customer's list. The row itself says, and the site holds it. Two traps lie there:

- **The row has to be looked up at the read's own snapshot**, not when the write is confirmed. A commit between
  the two can move it into the read's range.
- **Two pending writes to one row can together reach a key that neither reaches alone**, as `SET a = 5` and
  `SET b = 6` do in an index on both. So a column that another pending write may change is not taken from the row.

`ReachTest` runs 6,000 random sets of writes against eight queries each, and requires that a result which was not
reached is unchanged.

The site cannot know that a trigger has just been made. Home [judges that](judging-by-the-catalog.md) after each commit,
and also says since when the tables have had their definitions. The imprint counts only if the site's log has got that
far. At first home simply distrusted all imprints for 3 s after a change. That held the p99 at 30 ms for three
seconds after each migration, and missed a renamed column, which leaves `pg_class` alone.

Writes are filed under their table's bare name, not its id. A table can enter the site's catalog between a write's
reply and the frame that has the write.

## Measured

Fernway had 33M rows, with PostgreSQL 18 and three home nodes on separate virtual machines of 8 cores, about 3 ms apart. Two
sites, 80 and 250 ms away with 1% loss, each had one cache and read 24,000 times a second with no tokens. There were
3,000 writes a second, 75 of them through each cache. Each row is one run of 20 s on the same machines, and no answer was wrong.

| build | p99 at the two sites, ms | reads over 5 ms | a read after its own write, p50 in ms |
|---|---|---|---|
| 0f23840 | 48 and 51 | 38 and 37% | 28 |
| Faster seals, with imprints turned off | 32 and 33 | 31 and 37% | 16 |
| **With imprints** | **3.7 and 2.9** | **0.63 and 0.46%** | 21 |
| 0f23840 with no sharing at all, as the floor | 1.1 and 2.6 | 0.32 and 0.45% | 17 |

So the faster seals by themselves took a third off the p99 and nothing off the share, and imprints did the rest. The
last column shows how much these machines vary from run to run.

## What is left

The reads that still wait are mostly the next read on the connection that wrote, which are 0.3% of this traffic.
Its label has to reach its token, and a label must be a state that the database really had, so no predicate can let it pass.
With pools that hand out the newest connection first, that share is the share of writes. Only a shorter seal helps there.

Kept answers, queries that read the clock, queries that leave the loop, and read-only transactions with one snapshot still wait
for any write to their tables. So does everything after a write with a backslash in its text, with over 32 rows, or with a schema
other than `public` before its table.

## The site's other nodes

Each node sends its neighbours the imprint as it answers the client, and waits for nothing. We also considered announcing
a write when it is sent, so that a neighbour could ask whether it had been confirmed. That would be exact, but fifty times as many
writes would be pending at 250 ms, and every read that met one would take a hop. With both nodes and the client on one machine of 8 cores, a read sent to the other node
straight after the reply missed the write in 35 and 26 of 400 tries. After 0.2 ms it missed 10, and after 1 ms 2. Only holding the reply for the neighbours would close that gap, and a write may wait for no cache.

The notice had started behind the reply: it still had to wake the node's thread, and the reply did not. These are misses in 600 tries, in two rounds, on four cores that also ran PostgreSQL and
home, with a client that reads about 20 µs after the reply:

| | missed |
|---|---|
| Notices on the log's thread | 288, 323 |
| On the gateway's thread, which has less to do | 277, 286 |
| **And the reply leaves once that thread has written them to its sockets** | **90, 89** |

On eight cores the same client missed 311 to 387 of 500 before, in four runs, and 7 to 18 after, in three. A write took up to 1 ms longer there.

The reply waits only for its own process, through a thread that it has just come through. At [a site of 150](scale.md#small-caches-with-disks) writes were about 10 ms slower than at one of 12, which we blame on the 149
notices, so it now waits a millisecond at most. That was not measured there again. The other node still has to wake a thread, so the race remains.
A fixed head start of a millisecond would win nearly all the rest, but is a wait that exists only for other caches, and was not built.

## What went wrong

The first runs of `bench --no-tokens` showed the released build meeting the target. Its connections still started with
`tidemark.token=0`, which ends the sharing. Only running the old build, and expecting it to fail, showed that.
