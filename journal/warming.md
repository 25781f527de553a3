# Warming, whatever the tables' shape

## The problem

[The first work on cold sites](cold-start.md) used one workload, whose tables are narrow, few and evenly keyed. Other shapes did not warm at all.

## The roofline

| stage | limit | for a table that packs to 100 MB, with 2M rows and one secondary index |
|---|---|---|
| The process starts | about 3 s | 3 s |
| The link | It starts at 8 MB/s, and one connection ends at 40. | 4 s for each copy of the rows that crosses |
| Home walks an index | about 1 µs a row | 2 s of processor for each index |
| Home looks up [a reference](references.md) | 4 to 6 µs, or a read from its disk | 10 s of processor |
| The site unpacks and installs | under 1 µs a row | 2 s of processor for each index |
| The compiler | It takes one core of a new cache for all of that time. | |

So the floor is the link's 4 s, if a row crosses once, nothing is looked up at home and nothing is fetched twice. None of the three held.

## What stood in the way

Most runs shared their machine with other work, so trust the bytes and the profiles more than the seconds. Each figure is one run unless a range is given.

### 1. Each block searched the whole log

A block is brought forward from its snapshot by the recent log. That was a walk along the chain of all the index's changes, for each block. At 14,000 commits a second it took 20 of the 25 s that the log's thread used.
A thread that is behind gets older blocks, whose walks are longer, so the site never caught up: it had almost no local read after 60 s.

`ChangesByKey` now sorts each change once, while blocks of its index are arriving. Installing all of the primary index then took 0.3 s. Three smaller changes came with it, and were not measured apart.
Home takes a fetch's snapshot when it leaves the queue and not when it joins it. The recent log borrows the memory that rows have yet to take. And the disk is given rows that are already current.

We had first guessed that stale blocks were being thrown away. The profile showed the walk.

### 2. A block had no bound

A block has all the rows of its first columns, so that a query meets one owner. With a key such as `(org, id)` or `(status, total)`, that is most of a table. It came at 192 KB a round trip, while `tidemark_warmth` said 1, since
that looked only at where blocks start. A chat's 2.3M rows were 73% local after 24 s, and 700,000 wide orders 95%.

| option | |
|---|---|
| Split blocks inside a first column | Reasoned. It changes who owns what, and a layout would grow with the data. |
| **A reply that ends early says where to cut the rest** | It names 64 pieces, which are fetched side by side. The orders were warm after 11 and 12 s, of which the last 3 were one long chain of such replies. |
| **It also names 32 long pieces beyond those** | 10 s, on another machine. |

### 3. Secondary indexes

| option | |
|---|---|
| Batch home's look-ups | Reasoned. It still reads at random, and each row still crosses once for each index. |
| The site builds the index from its rows | Reasoned. It must sort a whole table at one snapshot, which takes memory, and longer than the recent log lasts. |
| **Home sends the keys, and the site finds their rows** | Every secondary key contains the primary one. It goes block by block, with the same owners and the same replay. |

A look-up in the site's memory costs about 1.2 µs, on a worker. For the orders, two secondary indexes took about 30 MB beside the primary's 100. The price is that a secondary index waits for its primary, so small ones do not.
A primary index that nobody reads is fetched for this purpose if the secondary is mostly references and there is room.
A node that does not hold the whole primary index in memory still has home look the rows up.

A row that cannot be told as of the keys' snapshot becomes a hole, and a block with many such is fetched with its rows.

The first version waited for as long as the primary index grew. Inserts kept it growing while one piece was missing, and the round that would have found the piece was waiting too. That site stayed at 50%.

### 4. Many tables

A layout had at least 300 blocks, so 5,000 tables of 200 rows were a million blocks, at 7,500 fetches a second. Sampling them took half of the log's thread. Blocks now have a least size, planning takes longer
pauses with more indexes, and a layout is asked for again only if its index has changed.

That is not enough. At 1,000 reads a second, 1% of the tables have still not been read after 23 s. So once 64 indexes have been read, all small ones are fetched into spare memory.
The site was 4% local in its second ten seconds, and is now 100%.

A join's later tables were also found only when the first had come. They are now taken from home's answer.

### 5. The log was lightened on a wide link

On one machine the issue tracker took 416 MB for rows that need 100, and did not warm. Giving all nodes Linux's default socket buffer of 208 KB repeated that, with 353 MB. Fetches overflowed the buffer, the link counted as full,
and home [left the rows out](thin-links.md) of a log of 0.25 MB/s, on a link that was carrying 25. The site then dropped pages as fast as it fetched them.

Home now lightens no log that is under a third of what the link has just delivered. That run took 105 MB and 12 s. It still failed 36,000 reads against 68,000, and none failed with the buffer that the manual asks for, in the one run with cores to spare.
Packets lost to caches that had just been killed could also hold the pace down for a minute. In a modelled link it was 0.3 MB/s after six seconds, and is now over 20.

### 6. A cache with a sixteenth of the data

It was 59% local under Zipf 0.99, with 64 MB of memory and an unused disk of 64 MB.

| change, each with those above it | local |
|---|---|
| The disk takes any part of an index, and its room is judged by how well rows pack. Results from home give up their rendered form, for a quarter of the weight. | 62% |
| That part no longer also fills memory, where it had taken 35 MB. | 70% |
| Rows that were read from the disk get no pages of their own while other reads go home. | 72% |

The count of repeated misses also had collisions in about a fifth of its slots, which fetched rows that had been read once. It now has a fingerprint.

The hottest 64 MB would give 80%, but nothing can know them after 400,000 reads. By calculation, a cache that kept every answer would then have 71%, and about 74% with this disk beside it.
When over 2% of misses are of results that writes have ended, rows are fetched at their first miss. That is not measured.

## Where it stands

[Another entry](figures-before-0.3.0.md#a-cold-site) has the figures. A site whose cores are taken by other work still fails reads: with half of its three cores, the tracker's pace stayed near 10 MB/s, and 166,000 reads found no connection.
The likely causes are that a late sender may catch up by only 2 ms, and that a late receiver looks like a queue. Neither has been changed.

## On quiet cores

Later, on 9048bcd4, two caches of a site 250 ms away were killed and started empty, beside 14,000 commits a second, with twelve cores for everything. The site was calm after 25 and 20 s, counting the caches' own start, and 16,000 and 13,000 reads failed.
In a third run the host withheld some six cores, and the site never calmed. The small cache was 72% local in both quiet runs, where 80% is possible.
