# A cold site under full traffic

## The problem

From empty at the standard traffic, 24,000 to 59,000 reads failed, and four cold sites at 50,000 reads a second were
still slow after 20 s. The aim was none refused, and 95% local in 5 s.

A cold site is a race. Each second without rows costs home about 340 µs for each read, most of it for searches, and
fills every client's pool. We found four things that made fetching lose it, one behind the other.

## 1. The window

At only 500 reads a second the fetch still took 12 s, at an even 600 ranges a second: 256 in flight, over a round trip
and the repeat of a lost packet. A site may now have 1,024 at each replica, and a prompt reply opens the window by four.

Under full traffic the window then collapsed, to about 100 ranges a second. It shrinks when replies are late, and they
were late because of the very reads that rows would end. Home already says when the link is full, so otherwise the
window now stays at 384 ranges a site or more.

## 2. The link's pace

With the window open, bulk stayed at its first pace of 8 MB/s for the whole start. A round trip 5 ms above its least
counts as a queue, and both ends of a cold site's link are busier than that. The rule protects the log's latency, which
is worth little to a site whose reads go home anyway. A node with under 90% of its rows now says so in each fetch. Until
the link has really overflowed, home then tolerates 100 ms. The pace reached 43 to 63 MB/s within two seconds.

## 3. Bytes

Zstandard was over half of home's time for fetches, and only made 413 MB into 183. One run over the standard data:

| | MB | to pack, s | to unpack, s |
|---|---|---|---|
| rows, level 3 | 183 | 3.0 | 0.8 |
| rows, level 1 | 200 | 1.7 | 0.7 |
| rows, level -1 | 229 | 1.3 | 0.4 |
| **columns, level 3** | **126** | 2.6 | 1.1 |
| columns, level 1 | 134 | 2.2 | 1.1 |
| columns, level -1 | 150 | 1.9 | 1.0 |

We expected columns to halve it. Nights only fell from 83 to 64 MB, which we put down to their random values. We took
the fewest bytes, since sending them costs more than packing: about a core for each 45 MB/s at home.

Packing for neighbours and unpacking moved from the log's thread to workers. A node with one worker then spent 4 to 6 s
of it on this, so there are at least three.

## 4. Giving up too soon

A node shed reads once its thread had run 10 ms late for half a second. While rows are on their way that queue will soon
go, so it now sheds at a second's lateness. The disk no longer competes either: see [runs](rows-on-disk.md). And each
miss was first tried on a disk that had nothing which memory lacked.

Nodes go round the blocks side by side, so a block's owner never had it when asked, and all copying waited for a second
round. A node now asks again 1.2 s later.

## Where it stands

One run of each, 32 cores, with the generator, the links and home on the same machine.

| | 95% local, s | reads that failed | worst second's p99, s |
|---|---|---|---|
| two sites, after 1, 3 and most of 4, on a host that was short of CPU | 17 and 18 | 270,000 | 7.2 |
| two sites, after 2 | 9 and 9 | 1,833 | 5.5 |
| one site beside a running home, after 2 | 8 | 0 | 2.0 |
| the same after all four, on a host that was short of CPU | 7 | 0 | 4.5 |
| two sites after all four, on that host | over 14 | 181,000 | 7.2 |

What is left is the work itself, in code that is being compiled as it runs: home spends 12 to 15 s of CPU on a site's rows,
and as much again on its reads meanwhile.

Blocks could be fetched in the order of their misses, not of their keys. That would help most at full size, where no link
brings 1.3 GB in 5 s, and is not built. [Packing a block once](packing-once.md) came later.

## In front of PostgreSQL

Each line is one run of a new site of three at 250 ms, under the standard traffic, with everything on one machine of 32 cores.
Other changes landed between the runs. Reads that found no node up or no free connection are not counted as refused.

| | home has sent every block, s | 95% local, s | refused |
|---|---|---|---|
| at the start | | 7 | 0 |
| a window of 3,072 ranges that starts at 128 a node, three runs | 8, never, and not noted | 9, never, 10 | 0, 45,834, 8,014 |
| the window back at 1,024, two runs | 10 and 9 | 11 and 8 | 3,544 and 0 |
| a site's own blocks first | 7 | 8 | 4,645 |
| that, and the compiler and the workers not lowered for the first 20 s | 5 | 6 | 165 |
| that, and a warming node's reads wait 3 s, two runs | | 6 and 12 | 0 and 45,465 |

**The window was a wrong guess.** With no reads, 3,072 ranges brought a site's rows in 3.3 s. Under traffic it gained
nothing, and in one run the link was taken to be full, its pace fell to 3 MB/s, and the site did not warm. We think that a starved
receiver's socket overflowed.

**The round was stuck behind its own copies.** Fetches from home fell from 1,700 a second to under 300 in about the third second of
every run. That is when neighbours first have blocks to copy. The round stopped whenever 16 copies were under way, and a
busy neighbour is slow to answer. Now a node that is bringing blocks from home only notes those that it will copy.

**Priorities were upside down.** The machine is full during these seconds, and the two things that end them, unpacking and
compiling, had the lowest priority. They are now lowered only after 20 s. One run shows a gain for a new site. With two sites
and home all cold, one run showed none: 95% local after 17 s either way, against 20 s at the start, with 230,000 and 280,000 failed
reads against 380,000. A rolling restart was no worse for it.

**The refusals came by way of PostgreSQL.** A read that has waited 1.5 s for its site is passed through, and is now refused if PostgreSQL
has no room. A warming node's reads therefore wait 3 s. One run then had no refusal. The other reached 93% and fell
back to 64% for five seconds, and its link's pace ended at a third of the usual. So a new site on a full machine can still collapse,
at either window, and the single run at the start cannot say whether it always could. Two cold sites took 14 s, with 207,000 failed reads.

## On separate machines: the collapse, and the roofline

One empty cache got 24,000 reads a second on 33M rows, at 80 ms and 1% loss, from a generator on another machine with 600 connections.

The collapse came again, and this time we had each second's figures. Home's pace for the link fell from 20 MB/s to 1.4 and stayed there for ten seconds, while its copying threads idled.
The machines were having a fifth of their time stolen. A stall loses a burst of packets, which passes for a full link, and that proof lasted a minute. For its first 3 s every cut measured the
capacity anew, and a busy machine's delay called for a cut in each round trip, so each cut measured the one before it.

| option | |
|---|---|
| Ignore proofs while a site is cold | Reasoned. On a thin link a site is cold for hours, and its log would be lost in the flood all that time. |
| **A cold site's proof lasts half a second, and doubles each time that it comes again** | A stall costs a second. A thin link is flooded about seven times, and then once a minute as before. |
| **Only a new overflow lowers a cold site's capacity** | Delay alone then cannot feed on itself. |

| | first answer, s | 95% local, s | reads that waited 5 s for a connection | worst p99, s |
|---|---|---|---|---|
| before, on a quiet machine, with RocksDB on the cache's disk | 4 | 16 | 0 | 4.5 |
| before, with a fifth of the time stolen | 5 | 27 | 133,000 | 5.3 |
| after, three runs with up to 5% stolen | 4 | 17, 16, 15 | 4,187, 17, 217 | 4.6 to 5.3 |

So the mend is shown only by a modelled link: no run since has had as much time stolen. The cache refused nothing in any of them.

**The link is the roofline here.** With no reads at all, a new site took in 364 MB for its 1.2 GB of rows and was warm 16 s after its start command, of which 3 s were the start. The
best second brought 40 MB, which is about what these machines' network carries. So 10 s is the floor for all the rows, and 95% of reads were local with three quarters of them. The aim of 5 s would need
four times this link. Home's own floor is close behind: it spends 37 s of CPU on a copy, three quarters of that in walking RocksDB row by row, and has four threads for it. We
changed neither. Under this traffic the reads that go home meanwhile take two and a half of its cores.

Five new sites at once, sharing one machine and its link, were warm after 33 to 54 s, which is again 34 MB/s in all. Home read 40% of their ranges from the store. A warm site with 24,000 reads a second
noticed nothing: its p99 was 3 to 6 ms in every second but one, which had 13.

## What the link had hidden

The link was not what made reads fail. We killed both caches of a site under 32,000 reads a second, emptied their disks and started them, and
logged each thread's time and the fetcher's state several times a second. The set-up is the one above, with one home node that also takes 3,000 writes a second. Each cache has six cores
and 2,000 connections, and its generator has two. A read fails if it waits 5 s for a connection. Times are from the start command.

Three quarters of the reads need only the hotels and their nights, which are a third of the rows and a fifth of the bytes on the link. So the race is for one index, and these lost it:

1. **The hottest index came last.** Home remembered which indexes sites read, but not how much, and a round kept the order that it began with. Home now keeps the rates, every node asks for them,
   and each step goes on with the most worthwhile index. Fetching waits up to a second for all the layouts, since one that is asked for later queues behind rows.
2. **Every new connection crossed to PostgreSQL,** because it prepared its statements in one group. Pools refilled at 600 connections a second. Such a group is now answered from kept descriptions.
3. **A waiting read was run again every 50 ms,** to see whether it had waited too long. With 2,000 waiting, that was more runs than the node had reads, and half of the loops' time.
4. **A miss was passed to a neighbour that was as cold,** which ran it again and asked back for rows. In a cold site it now goes straight home.
5. **A block whose fetch failed waited for the next round.** A search reads a hundred blocks, so a few holes sent all searches home for another ten seconds. A cold site now looks back over the indexes that it has finished.
6. **Netty gives a loop's tasks a whole second** before it looks at its sockets or timers again. When clients came, the thread that follows the log took no step of fetching for 1.07 s. Its neighbour
   took it for dead, the site split, and the blocks changed owners. The turn is now 2 ms, on every loop of every node.
7. **Searches took half of home's processor from the copy that would end them.** While copies wait, cold sites' costly queries now get half a core. A read for which home has no room waits 400 ms in a warming
   node and tries again, rows first, where it used to be refused.

| build, one run for each figure | reads that failed after the first answer | backlog gone, s |
|---|---|---|
| before | 73,000 | 21 |
| 1 and 2, and Zstandard's level 1 | 88,000 | 25 |
| also 3 and 4 | 49,000 | 21 |
| also the retry, with home's readers at a low priority | 65,000 and 34,000 | 16 and 19 |
| half a core in place of that priority | over 270,000, and 6,100 | over 27, and 16 |
| also 5 | 122,000, 29,000 and 72,000 | 18, 19 and 21 |
| **also 6** | **0 and 4,100** | **10 and 16** |
| that, with the log's thread at a high priority | 640 and 12,000 | 14 and 16 |

Nothing showed until the last, which we found last. So the table cannot say what each of the others gains beside it, and the case for those rests on the profiles.

A low priority for home's readers was the simpler design, and starved the cheap reads too, for as long as any copy ran. A higher one for the log's thread needs a privilege, and gained nothing.
Level 1 sends 6% more bytes than level 3. It took compression from a quarter of the copying threads' time to a tenth, though the second profile had more nights in it.

In one run the workers spent three cores interpreting the loop that unpacks rows. It did not come again with the compiler's log on. The loop's body is now a method, which is compiled by its calls.

### Where that leaves it

A third run of the last build failed 9,600 reads. The five were 95% local after 11 to 15 s. A site of one cache with eight cores and 16,000 reads a second failed 0 and 7, and was 95% local after 12 and 13 s.
A warm site beside it kept every read local. Its p99 was 2 to 9 ms in each second but one, which had 28, and it shared its machine with the generator of both.

Three more runs of the two caches, 40 minutes of other changes later, failed 12,000, 104,000 and 57 reads, and were 95% local after 13, 18 and 15 s. In the bad one a cache's machine was slow, and had 1 to 4% of its time
stolen. Its half of the blocks came late, so home's copies seldom waited, and searches took 2 to 3 cores there again. The slowest node sets the pace, since nobody else fetches its blocks.

So "none refused" is met only in some runs, and "95% local in 5 s" in none. The start takes 2.5 s until the first fetch. The nights are 18M rows at 0.7 to 0.8 µs each of home's time, over half of it in walking RocksDB, and
one home node that takes the writes too has three cores for them. Copying between neighbours trails that by 1 to 3 s. Three home nodes should halve the copy, and were not tried.
