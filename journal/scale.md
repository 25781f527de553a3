# Growing to 150 nodes a site

The simulator had run 753 caches without trouble. It gives work no cost and links no limit, and every
failure below was a matter of cost. All were found on virtual machines, with the full data set
(133 million rows), three replicas, 30,000 writes a second and one far site at 250 ms with 1% loss.
No run gave a wrong answer. [The way on to five sites](full-size.md) came later.

## The machines set the size

Each machine's traffic went through a tunnel on one of its own cores. That tunnel, not Tidemark, was
the first limit: it was full at about 15,000 reads a second for a machine of caches and 30,000 for a
generator, and a bare round trip inside a site took 2.6 ms at the median and 4.0 ms at p99. A read that
hops makes two, so a p99 of 5 ms was out of reach before any of our code ran. The full load would have
needed about 210 machines. Requests for 44 and for 25 at once were refused, and two smaller ones were
met in part, so we ran one site of 150 processes on 22 machines, at a fifth of its read rate.

## Five runs

| run | what happened | cause | change |
|---|---|---|---|
| 40 caches, cold, 60,000 reads/s | p99 of seconds; a third of the leader's samples were in layouts | tunnels full; each cache asked for each layout | layouts are shared |
| 150 caches on 13 four-core machines, cold, 40,000 reads/s | next to nothing held after 70 s | no spare CPU, so the log lagged, so fetched blocks were dropped | blocks wait for the log; sites are warmed at a low rate |
| The same, warm, 20,000 reads/s | two seconds after writes began the relay went silent; 128 changes of relay; six processes ran out of memory | see below | the tree follows machines; catch-up from a relay is bounded |
| 150 on 22 machines, 48,000 reads/s, all three failures and a machine killed | steady through all of them; then the lagging partition **healed**, home stopped confirming writes for some seconds, and the site had not recovered 100 s later | see below | caches wait for repairs; home bounds catch-up; rations hold |
| The same run again | the healing passed unseen, and the relay never changed: 61,600 reads/s for ten minutes, with a p99 of 76 ms | | |

**The relay.** The tree's inner nodes were simply the first thirteen to join, wherever they ran, and
each sent the whole log to twelve others over the network. We believe, though we did not trace it, that
this filled some tunnels. Subtrees fell behind, each of their nodes asked the relay for the gap, and
the relay queued every answer: its queues were bounded for each peer, which with 149 peers is no bound.
In the simulator 100 caches that miss 300 ms of log drew 67 MB from the relay in a tenth of a second.
Now the log enters each machine once, and a relay serves 16 MB a second. The machines changed between
that run and the next as well, so we cannot say how much each change did.

**The healing.** The relay fetched the missing minute of one partition and passed it down the tree. But
its status messages go to each node directly, and said that the repair was there before the tree had
delivered it. After 20 ms of patience every node asked for it, and since nobody in a site keeps
repairs, they asked home. Each request made the leader decode up to 8 MB of log on the thread that
confirms writes. We worked this out from the code and the timing, and a simulated test now shows the
asking. Without proofs the site then sent its reads home in bursts, which filled the leader's tunnel,
which kept the proofs late. Three changes: a node gives the tree a second; home cuts 32 MB of log a
second for a site; and a site that hears nothing sends 1,000 reads a second.

## What we had guessed wrong

- That a lagging partition, a bulk update and a hot query were the dangerous moments. With summaries, lazy bulk updates and
  local refills they passed almost unseen. The danger was in recovery, when every node does the same
  thing at once.
- That "two relays only cost a second stream" made relay changes free. Each change makes the site
  forget its requests and ask again.
- That more memory is always better. With room to spare, 40 nodes each copied whole tables from their
  neighbours, about 12 GB in all, through the tunnels that the reads needed.

## Small caches with disks

A site of 150 had last had a p99 of 65 ms, with 59% of its reads taking a hop. Since then a cache can hold far more than its memory, so we tried it both ways, in front of PostgreSQL 18 and with no
tokens. The data was a quarter of the full set, 33M rows, and each cache had one thread and a quarter of that run's memory, 256 MB. Six caches and a generator shared each machine of 8 cores, 80 ms from one home
node, with 1% loss. Each cache got 1,600 reads a second. There were 1,500 writes a second, since home's four cores queued at 3,000.

| caches | | hops | p50 and p99, ms |
|---|---|---|---|
| 12 | Sharing their rows | 53% | 0.9 and 19.7 |
| 12, of which six were read | Each with all rows on its disk | none | 0.5 and 7.7 |
| **150, at 240,000 reads a second** | The same, in two runs of 40 s | none | 0.7 and 15.7; 0.7 and 13.8 |

The 150 filled their disks, 600 MB each, in little over a minute. No read failed or left its cache, and none of 49M answers was wrong. The target of 10 ms is missed. In the first run the machines' own
p99 ranged from 3.0 to 33 ms, and eleven of the 25 were under 10. They were about two thirds busy, since so lightly loaded a cache wakes for every read and takes some 300 µs for it, and its loop waited for a core more than half
as long as it ran. The slowest reads were of users and bookings, which come from the disk, on other threads. We could not afford more machines. One process on each would have been
[far cheaper](threads.md): six of them carry this load with a p99 of 3.7 ms.
