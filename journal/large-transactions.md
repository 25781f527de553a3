# Large transactions in PostgreSQL

## The problem

Every heartbeat travels behind all the changes before it. PostgreSQL sends about 230,000 changed rows a
second, with a system call for each, so an update of 3M rows left every table without a proof for 8 s.
The aim was that the other tables stay in the sites.

## Four options

Each ran once on 16 cores with PostgreSQL 18, one home node and no sites, against a table of 4M rows and
seven columns. The update itself took 12 to 13 s. A far site can bear a proof of about 1.6 s. All four
are in the commit "Time four ways to get past a large transaction".

| for 3M rows | oldest proof, s | no fresh proof, s | sender's CPU, s | table served again after, s |
|---|---|---|---|---|
| Follow every row | 7.5 | 8.1 | 14.1 | 20.6 |
| Drop its rows at home past 400,000, and copy the table again | 9.7 | 8.0 | 14.4 | 18.9 |
| The same, and unpublish the table meanwhile | 0.64 | 0 | 8.8 | 17.3 |
| That, with a second slot reading for the other tables | 0.53 | 0 | 7.7 + 7.6 | 16.0 |

Dropping rows at home gains nothing, because the sender is the bottleneck. So summaries made at home
could not have helped either. Unpublishing works in mid-transaction: its lock does not conflict with the
writer's, and the sender obeys it from that point in the WAL. It is also quicker for the table itself,
since copying is three times as fast as following.

For the second slot only the cost was measured; watermarks for each slot were not built. It must decode
all of the WAL just to skip it, which was 7.6 s for this update and **29% of a core at 20,000 ordinary
commits a second**, for ever. A transaction that spans both slots would also need one seal across them.
Unpublishing costs nothing until it is needed, and was chosen. An update of 300,000 rows was followed
under every option, with an oldest proof of 1.1 to 1.6 s.

## The row limit came too late

With sites and load, the chosen option failed. A 3M-row update of a narrower table stopped the sites for
three seconds: p99 was 3 s, and 7,100 reads were refused. The first guess was that the new catalog had
emptied the caches. It had not; they keep their rows. The lag metric, on a repeat with 2M rows,
showed the cause. That writer was over twice as fast as the sender, so when the 400,000th row arrived the writer was far ahead, and
unpublishing spares only rows that are written after it. The lag reached 4 s.

The lag that has been seen is too late a signal for the same reason. What counts is the WAL still to be
read, divided by the speed at which it is being read. Each heartbeat now reports where the WAL ends, and
a table is unpublished once that backlog passes 0.9 s while the transaction is still running. The same
update then peaked at 1.2 s, and one of 3M rows refused no read. That was at a fifth of the first
run's load. At the full one it refused none either, and the other tables' p99 was under 5 ms. A lower limit would give up tables for a 300,000-row update, and a busy
table that is passed through for ten seconds costs more than a second of lag.

## Backfills in batches

Careful migrations commit every 10,000 rows, and so passed under every limit. On a busy machine, with 2M
rows in 200 batches and a small standard load beside it:

| | peak lag, s | seconds in which most far reads were passed through |
|---|---|---|
| As it was | 1.2 | 6 |
| Bulk commits beyond 2 MB/s are logged as ranges; unpublish if the backlog passes 0.9 s and grows | 2.3 | 1 |
| The same, but unpublish at 0.45 s if the server keeps writing | 0.4 | 0 |

In the first row the mirror kept up, and the links to the sites did not: each seal was under the size at
which rows become ranges. In the second, the lag stood at 1 s without growing. When the table was at last
unpublished, the catalog had changed, so the heartbeats on their way were void and a new one joined the
end of the backlog. That doubles a lag which has lasted. Sealing with the old heartbeats would avoid it,
but would pair new grants with old rows, so the limit was halved instead.

Only commits of 100 rows or more count towards this. Otherwise a pause of half a second at peak traffic
would unpublish the application's hottest table.

Such a table then rested for 30 s, since nothing is heard of a table that is not published. Once a repair took only seconds, that was most of the harm. The heartbeats do show how fast the WAL grows, so the rest now
ends when that has been under a third of its rate for a second. The counters of `pg_stat_user_tables` would name the table, but they come seconds late.

## What is left

[Drafts](drafts.md) later lifted the limit of 400,000 rows. A table that is given up is passed through until it has been
repaired, and its reads may be more than PostgreSQL can take. Any catalog change during a lag still doubles that lag.

[A later entry](behind-the-sender.md) times the sender again, and the physical WAL beside it.
