# References in secondary indexes

## The problem

Every index of the mirror held whole rows. An update of one column was written once for each index, through Raft and every compaction. For 1M rows of 520 bytes with five indexes, a home node took
1,385 MB where PostgreSQL took 671, and wrote 12,900 bytes for each update. [The write path](write-path.md) has the profile.

## The options

A scan costs RocksDB 0.25 µs for a narrow row and 0.7 for a wide one. Looking up a scattered row costs 4 to 6 µs whatever its width, and a read from the disk if it is in no cache.
So an index of keys alone is cheap to write and dear to hand to a cold site.

| option | |
|---|---|
| Keys alone, always | The least to write and store. But a cold site would pay a look-up for every row of every secondary index that it reads, also in tables that never change. |
| Whole rows for small tables | It helps where look-ups are cheapest, and a table that grows needs its indexes rebuilt. |
| Choose for each table, by PostgreSQL's count of updates | The counts are lost at a failover, and a change of mind is a rebuild. A table of orders has both kinds of row. |
| Keys alone for wide rows only | Nothing is lost, but narrow rows stay at four writes an update. |
| **Choose for each row: a reference if it is wide, or once it has been updated** | Built. |

An entry says which kind it is, so the two mix freely, and a stored mirror needs no conversion: it is simply one in which no row has been updated yet. A reference is four bytes, since its key ends with the primary key.

To leave an entry alone, a seal must know that it is a reference. So the row in the primary index, which the seal looks up anyway, bears a mark. The one rule is that **a marked row has no copies.** A reference is
right whether or not its row is marked, and so whatever is unsure writes every entry. These are the places that had to be sure:

| place | the trap | what it does |
|---|---|---|
| A new index | It would store a copy of a marked row, which the next update leaves behind. A seal that is still on its way may be marking the row. | It stores references for marked rows, and for any that a later delta has. |
| A draft | Taking a row back rewrites its entries, after the seal has seen the mark. | A seal with a draft writes every entry. |
| An outline | Its ranges come from the keys that are written, so sites would keep the old rows in their secondary indexes. | It writes every entry. A bulk change thus gives narrow rows their copies back. |
| A layout | Its samples give an index's size for a site, and a reference does not change with its row. | Such samples count as the primary index's mean. |

`IntakeTest` fails with any of the first three taken out. The audit of a table's indexes also checks the rule.

## What it gained

One home node of five cores on a shared machine, with the wide table, one run each. The second also has the look-ups and inserts on several threads.

| | before | after |
|---|---|---|
| Rows on a home node's disk, against PostgreSQL's table and indexes | 2.1 times | 0.53 times |
| Written during the first copy | 8.6 GB | 2.4 GB |
| First copy, in MB of PostgreSQL's a second | 52 | 96 |
| Written for each update | 12,900 bytes | 3,500 bytes |
| A cold site has all five indexes after | 10 s | 10 s |

For narrow rows the gain comes with the second update of a row. With updates spread evenly over 4M rows, most in a short run are first ones, and a follower's time fell from 36 to 26 µs a row, in one run each on a busy host.

## What it costs

To find the worst case, a build stored every narrow row by reference. A cold site then fetched the primary index of 4M rows and one scattered secondary one. Home's copying threads took 32 s of processor
where copies took 7, and the site was warm after 13 s, against 10.5 and 12.6. The store was 650 MB after its copy, and not 1,650. That is one run, on a shared machine.

Home's own scans pay too. Counting 80,000 or 240,000 rows of 300 bytes by a scattered index took home 0.2 to 0.36 s, and now takes so long that it is left to PostgreSQL.

A table whose rows are all updated sooner or later ends with references alone, and nothing but a bulk change or a new copy turns them back. The self-check walks every index, and could give copies
back to rows that have been quiet for long.

A fetch looks up its rows one after another. Where home's rows outgrow its page cache, each may wait for the disk, so at 100 µs a read four copying threads would give about 40,000 rows a second.
That is an estimate, and the likeliest place for this design to hurt.
