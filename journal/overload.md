# More reads than CPU

## The problem

When every cache of a site restarts under full traffic, reads waited up to 5 s, and it took about 15 s
to catch up. A site that is offered more than it can serve does the same without end.

## Where the queue is

We expected it in the node's sockets, and so long turns of the event loop. A watchdog showed the thread
fully busy, but turns of 25 to 50 ms while reads took 3 s. The queue is in the clients' pools: a
connection carries one read, and the node sees only as many reads as it has connections.

The cause in a restart is the JVM. A node serves a few hundred reads in its first second and about 2,000
in the next, of 8,000 offered, and in a profile the compilers used more CPU than the event loop. That deficit is the
queue, and no policy avoids it, because even a refusal runs cold code.

## Options

A node sheds only misses, which cost a hop or a trip home. Refusing what it can answer would turn every
closed-loop client's full speed into errors. The sign of overload is a timer that has been late for
half a second. Three nodes, `d0ecd16` with the limit varied, one run each, on a host short of CPU:

| lateness that sheds | restart at 24,000 reads/s: worst second's p99 | 50,000 reads/s on nodes of 50 MB: p99 | refused | answered a second |
|---|---|---|---|---|
| never | 5.2 s (`75cc3ac`, on another host) | 5.3 s | none; 4,209 found no connection | 54,000 |
| 50 ms (`bd1bf60`) | 5.8 s | 4.9 s | 0.8% | 54,000 |
| **10 ms** (`e2af1af`) | 3.7 s | 1.1 s | 23% | 40,000 |

The first limit was a guess that assumed long turns, and did nothing. The second buys its latency with a quarter of
the answers. We expected a refusal to free more time than it did, and have not found out why.
A cold JVM is 10 ms late with a handful of clients too, so nothing is shed until 256 reads are away.

These did not help a restart. They ran on a busy machine, two nodes at 12,000 reads/s, one run each,
where the unchanged code gave 3.5 s:

| tried | worst second's p99 |
|---|---|
| Accept 64 connections a turn (two runs) | 5.0 s, 4.7 s |
| Shed at 5 ms, accepting 1 and 16 a turn | 3.1 s, 3.8 s |
| Only the first compiler tier, shedding at 20 ms | 3.2 s, and it ended later |
| Lower thresholds for that tier, shedding at 20 ms | 4.1 s |

Netty's epoll transport accepts one connection a turn, whatever its limit says, so a busy node took
30 a second. That looked like the bottleneck. With it lifted the pools opened 4,000 connections to a node,
and their handshakes and `Parse` messages took the CPU that reads needed. We left it.

More compiler threads gave 4.2 s against 5.1 in one pair of runs, and 4.0 against 3.7 in another.

## What it costs a cold start

We found this last, in three alternate standard runs of `75cc3ac` and `2efd651`. Starting empty under
the full traffic, the older code failed 1,593, 0 and 0 operations and warmed its nearer site in 6 to 9 s.
With shedding it failed 57,000, 59,000 and 24,000, and took 11 to 12 s. A cold JVM at that load is late
enough to shed, though it would have caught up. Other changes lie between those commits, but the first error
of each run was a shed read. The bound on waiting is kept, and its threshold is probably too eager.

## Not built

A node could rehearse queries on made-up rows before it opens its port. That should end the queue, but
it lengthens the outage of a site that has no other node, and every start on a small machine. Reasoned,
not measured.
