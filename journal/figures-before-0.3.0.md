# Further figures from before 0.3.0

The manual gives only the main results of these runs. All were in front of PostgreSQL 18, with no tokens, and for the travel workload unless they name another.

## Round trips

These are `pgbench`'s mean latencies for 16 clients 80 ms from home, on one machine, in three short runs.

| Work | Time | Round trips |
|---|---|---|
| A read by key | 0.06 ms | 0 |
| An `UPDATE` by key | 96 to 99 ms | 1 |
| A read that is passed through | 88 to 90 ms | 1 |
| That read between `BEGIN` and `COMMIT` | 169 to 173 ms | 2 |
| Two reads by key in a read-only `REPEATABLE READ` transaction | 255 to 259 ms | 3 |

## Data that outgrows memory

One cache with a `data-dir` had four cores, 118 MB of `memory` and as much page cache, for 33M rows that take 1,190 MB
in memory. A hot standby had the same cores and as much memory as that whole process, 900 MB. These are single runs of
`bench` on the same kind of machine, with one write for eight reads. No read went home.

| Reads a second | The cache's p99 | The standby's p99 |
|---|---|---|
| 1,000 | | 20 ms |
| 8,000 | 2.7 ms | 60 ms |
| 16,000 | 4.4 to 5.0 ms in three runs, and 7 and 17 ms on other machines | |

The searches here read narrow rows of numbers, which pack eight times smaller and so stay in memory. Expect less for
queries that each need many blocks from the device. With all rows in memory, p99 was 1.7 ms with a disk and 1.8 without.

## Under trouble

These ran on virtual machines with 33M rows, one home node and 3,000 writes a second. The site was 80 ms away and lost 1% of
its packets. It had one cache and 24,000 reads a second for the changes in PostgreSQL, and two caches and 32,000 for the rest.

| Event | Runs | What readers saw |
|---|---|---|
| Adding, widening or dropping a column, or adding or dropping an index, on 18M rows | 3 | No read failed or left the site, and p99 was at most 3.8 ms. The worst second of a run had up to 27 ms. |
| An update of 300,000 rows | 18 | A cache's first such update slowed reads for a second or two, by up to 1.1 s. In three runs it was 2 to 3 s, and 3,000 to 16,000 reads were refused. Reads now wait out such a stall, which these runs did not have. A second update went unnoticed. |
| An update of 3M rows | 3 | No read failed, and the table stayed in the site. Around its commit, the worst second had a p99 of 1.6 s. |
| `VACUUM FULL` of 18M rows | 1 | No read failed or left the site, and p99 was 6.9 ms. |
| `integer` to `bigint`, on 18M rows | 1 | The table was out of the site for 15 s after PostgreSQL's 20 s. In another rewrite, with four cores at PostgreSQL, all tables were out for 12 s. |
| Both caches killed, and started again on their disks | 6 | They answered after about 3 s, at least 97% in the site, and had caught up with the load after 8 to 10 s. |

After a lost replication slot, each table is out of the sites until every row has been compared, which has taken 31 s for 33M rows
(the journal has the source of that figure).

## A cold site

An empty cache of six cores got 16,000 reads a second, 250 ms from a home node of four cores and with 1% loss. All were on one machine of 32 cores, beside other work. A read failed if it
waited 5 s for a connection. Only the first three workloads had writes, and had their answers checked (`bench --scale 0.05 --warm-up 0 --read-rate 16000`).

| Data | Runs | Seconds until 99% local | Reads that failed |
|---|---|---|---|
| Travel | 2 | 8 | 0 and 474 |
| Brokerage | 2 | 7 and 8 | 0 |
| Issue tracker | 1 | 9 | 0 |
| The same with Linux's default socket buffers | 1 | 15 | 36,000 |
| The same on three cores, half of whose time went to other work | 1 | Over 18 | 166,000 |
| 2.3M rows, most of them under a few first columns, with a join | 1 | 9 | 0 |
| 700,000 rows of 520 bytes, read by three indexes | 1 | 10 | 0 |
| 5,000 small tables, at 1,000 reads a second and no loss | 1 | Under 10 | 0 |

When two caches that shared six cores were killed and started empty, beside 14,000 commits a second, their site was back to normal after 18 and 26 s. Of 3,000 reads a second, 7,700 and 24,000 failed.

A cache whose memory and disk each had a sixteenth of the data answered 72% of skewed reads after a minute, in one run.

## The cost of a write

A write through a cache costs PostgreSQL 1.6 to 1.9 times the processor time of a direct one, in five runs. That is
for a prepared `UPDATE` of one row, flat out, from 400 connections against 32 direct ones.

## Many small caches

With 33M rows, a site of 150 caches of 256 MB with disks, on 25 such machines
80 ms away, had a p99 of 14 and 16 ms at 240,000 reads a second. Those were two runs of 40 s, beside 1,500 writes a second.
