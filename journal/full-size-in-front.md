# Full size in front of PostgreSQL

## The question that one machine left

On 32 cores, one site held 30,000 commits a second and five did not, with the machine full ([the write path](write-path.md#together)). Those sites had 1,000 reads a second and 2M rows.
A site's 240,000 reads take some twenty cores with their generators, and PostgreSQL and three home nodes take twenty more. So only more machines can say:

1. Does one site keep a p99 of 5 ms at 240,000 reads a second, 250 ms away, while home follows 30,000 commits a second on 133M rows, with `fsync` on and four more sites to feed?
2. What breaks first under the three failures, and when the leader is killed?
3. Does home still hold with 750 caches to serve? That is asked only once the first holds.

The smallest cluster for the first two is PostgreSQL and three home nodes of eight cores each, eight such machines for the busy site, and four cores for each light one: 112 cores.

The first cluster's machines had too little to spare at 30,000 reads a second each, and it showed three faults, which are below. A second asks all three questions of the mended code.
It has eleven machines at the busy site, and 23 small caches on each of 32 more, which are added only once the mirror has its copy.

## The rig

The machines were virtual, with eight cores at most, 2 to 3 ms apart, and each sent through a tunnel that carries about 50,000 packets a second. The same loop took from 1.8 to 4.0 s on them, and some lost up to five cores to their hosts for minutes.
Sites were 80, 120, 160, 200 and 250 ms away, with 1% loss, TLS and no tokens. The busy one was the farthest. Each of its machines also ran its load generator, which took 1.5 cores, and its checker. Every figure is one run.

**PostgreSQL could not make 30,000 commits a second there.** With 64 writers that each waited for the disk it made 12,500, at 300 µs each. `commit_delay` did not help, though the host was stealing cores by then. Sending them through the gateways would have filled the tunnel.
So `bench --direct --hasty` has home's writers go straight to PostgreSQL, in pipelines on six connections, with `synchronous_commit` off. `fsync` stayed on, and the sites' writes and the heartbeats waited for it. `full_page_writes` and autovacuum were off, and home's commits changed one row each.

A direct write gets no token, so the generator passes one read through for all those that have just returned. Its token covers them, and the checker places them in the order of their replies. That left 0.2 to 0.5% of answers in doubt.

### The roofline

| stage | limit | at 30,000 commits a second |
|---|---|---|
| PostgreSQL's sender | one core | 0.45 of it once its packets are joined, and 0.70 to 0.78 if not |
| The leader's sealer, and its applier | one core each | 0.2 to 0.33, and 0.13 to 0.32 |
| A cache's log, and its disk | one core each | 0.1 each |
| A site's link | 40 MB/s | under 2 MB/s |
| The leader's tunnel | 50,000 packets a second | 12,000 for 750 idle caches, 3,000 to 74,000 for the stream, and the log |
| A busy machine | eight slow cores | about five, for 22,000 reads a second |

So home's processors have room for twice these writes. Its packets do not, and neither does this PostgreSQL.

## What broke, and was mended

### 1. Three packets for each commit

The first two runs at 30,000 lost all five sites within half a minute. The sender wrote 61,000 packets a second and was behind. `FloodDelay` exists to make its kernel join them, but it began at 9 MB a second, and one-row commits make 5.

| option | |
|---|---|
| Lower that rate | At 5 MB/s the buffer of 230 KB is 46 ms of delay, also on a server that needs none. |
| Resize the buffer as the rate changes | Reasoned. Older kernels do not widen the window again, and one that has shrunk below a segment stalls for 200 ms. |
| **Delay only a sender that is behind, and keep a quarter of the buffer** | Built. A commit's message has both its own time and that of sending, so no clock of home's is needed. |

Packets fell to 3,000 a second, the sender to 0.42 of a core and its tunnel from 0.6 to 0.2. We also went from 64 writers' connections to six in that step. With six and the delay switched off, 30,000 held for the 15 s in which the host left us our cores, at 0.78 and 74,000 packets.
So the change gives back about 0.7 of PostgreSQL's eight cores, and we have not shown that it alone ends the collapse.

**The smaller buffer had a cost that we missed.** The reader paused for a millisecond whenever it ran dry, which now held a stream of long rows to 32 MB/s, and far less on a busy machine. A test of 4 s timed out. The reader no longer pauses after a large piece.
The buffer still limits the stream to 64 KB a round trip, which is 25 MB/s at 2.5 ms.

### 2. Each failing write stopped its site

While the log was 300 ms late, light sites stalled for as long every few seconds, each at other times, with no frame lost. We first suspected bursts of loss. But the stalls came as often as those sites' failing writes. An error [waited 50 ms for the log](cost-of-an-error.md), and then all the readers of its tables did, on all of the application's connections.
At 12,500 commits a second, 4.4% of the reads of the two written tables were slow, against 1.8% of the others.

An error now waits for 600 ms, unless a later group is behind it, whose commit must not wait. The difference was then 1.2 points at 30,000, nearly all of it reads of rows that had just been written. We tried to time the two waits in turn within one run, and the host's stealing spoiled that.

### 3. A bulk update covered its whole table

Seven seconds after an update of 300,000 neighbouring rows, sites that depended on their disks sent a quarter of their reads home. The disk's thread was rewriting all 73M rows. The few hundred ordinary commits that shared the update's seal had joined its edits, and its ranges then covered every key between them.
Nothing showed this at 3,000 commits a second on a small table. Such changes are now listed beside the edits. Only a unit test shows the gain, since the second cluster's sites held all their rows in memory.

An update that really is scattered over a large table still costs a disk that pass, during which it answers nothing.

### 4. Idle caches filled home's network

With 751 caches and no load, each home node had 30,000 packets a second each way. Since [the gateways share their work](sharing-the-gateways-work.md), each cache pings each of them five times a second, and each ping and answer went with a spare, a copy on a stream, and acknowledgements of those.
Routine messages now go once, unless the link loses over 2.5%. That left 12,000. The QUIC threads still take 1.2 cores, against 1.3. Pinging through a site's relay would remove the rest, but a cache would then not know its own path.

## Where it stands

The second cluster had five sites of 15 caches that served reads. Another 736 caches, in four more sites, followed the log and held no rows. There were 30,000 commits a second, and the busy site made 330 of them.

| | seconds | the busy site: p99 of the median second, and share over 5 ms | light sites | failed reads |
|---|---|---|---|---|
| Steady, answers not checked | 30 | 5.2 ms, 1.4%. The p99 of all was 6.9. | 0.9 to 2.4 ms | 0 |
| Steady, all checked | 180 | 13 ms, 3.5% | 0.8 to 2.2 ms | 0 |
| A partition lags at the busy site | 60 | 17 ms, 2.9%, and 0.06% went home | 0.8 to 2.6 ms | 0 |
| The leader is killed | 130 | **No site recovered.** | | 24M |
| The same without the 736 | 40 | All answered after 5 s, and its queue had gone after 16. | Calm after 5 s | 150,000 |
| Without those, a bulk update every 10 s, and the hot query | 65 | The first cost a queue of 1 s. **At the third, home gave the table up.** | The first went unnoticed. | 6M |

Of 149M checked answers, none was wrong.

**The p99 of 5 ms is missed.** In the unchecked run, nine of the eleven machines had 1.7 to 4.7 ms, and two had 13 and 31. Which ones were slow changed from run to run, with the time stolen from them, and the generators were themselves 2 to 4 ms late at p99.
On the best machines 0.45% of reads were slow. Those wait for the site's own writes, whose log comes 33 ms after their replies. On the first cluster, 170,000 reads a second had 1.6 to 3.4 ms in the seconds before its fault.

We did not seek the highest rate of commits, since PostgreSQL had no more to give.

## The main job on one machine

These are three alternating runs against each release, on 32 cores that ran nothing else: the travel workload, one cache of four cores, 80 ms, 1% loss, 400 writes a second through it, and no tokens. No answer was wrong.

| | 2c130c7e | 00d04479 | 03ac5db9 | c7923c7b |
|---|---|---|---|---|
| p99 at 40,000 reads a second, ms | 3.0, 2.9, 3.0 | 9.2, 9.6, 10.1 | 18.3, 2.9, 3.2 | 5.2, 3.1, 2.8 |
| Over 5 ms, % | 0.22, 0.19, 0.24 | 4.4, 5.2, 5.7 | 3.8, 0.19, 0.18 | 1.0, 0.39, 0.37 |
| Highest rate, thousands | | | 128, 118, 142 | 124, 141, 134 |
| p99 at half of that, ms | | | 1.1, 0.8, 3.0 | 1.0, 0.6, 1.2 |
| Seconds that the machine waited for its host | under 1 | under 2 | 20, 4, 0.3 | 7, 8, 25 |

The rates now overlap, so the gap of 12% that we [saw before](sharing-the-gateways-work.md#the-main-job) may have been noise. A failing write takes 4 ms longer than in either release, which is its wait for the log.

## What is still wrong

[A later entry](surviving-full-size.md) mends the first and third of these, and runs it all again.

1. **A choked leader passes for five thin links.** After the leader's death, the new one had nine sites' backlogs, their reads and 750 caches' reports on one tunnel. It lost packets, so `SitePath` cut three sites' pace to 0.3 MB/s. Within a second `LogShaper` then sent only the ranges of the busy table, the sites dropped it, and their fetches kept the tunnel full.
   Lightening should wait much longer where the log has not grown, and loss toward all sites at once should be read as this machine's. `ThinLinkTest` has the first as a known bug.
2. **A change of leader still takes over 2 s,** so proofs run out. Leading took 0.4 s and the first seal 2.3 s more, also with [little to decode again](resuming-the-mirror.md). Only a follower that already has the catalog, and warm code, can do much better.
3. **Home gives up a table too readily at the sender's limit.** Each bulk update blocked the other writers for 3 s, and they then caught up at 38,000 a second. The lag grew with each round. Unpublishing the one busy table ended it within 2 s, and cost a comparison of 73M rows.
4. **Four sites of 185 small caches never warmed.** They had 24 processes on each machine, and their relays kept changing, so the rig is partly to blame. But one follower had some 5,000 replies queued for one site at 0.4 MB/s, and sent 36,000 notices a second that they were coming. Those should be one for each cache.
   Before the pings were thinned, five cold sites under a rising load all stayed down.
5. **The first copy took 410 and 435 s** for 17.6 GB, or 42 MB/s. Followers spent up to 3.4 cores on compaction. Several indexes are stored at once, so we believe that each flush overlaps all that lies between them.
