# Coming back warm

## The problem

A restarted site began from nothing: 11 to 15 s to 99% local at the standard size, and 135 s at full size.
The aim was 5 s whatever the size, with nothing fetched again.

## The disk follows the log by itself

The obvious design has the node resume the log where its disk stopped. Then a node that was away for an hour
serves nothing until it has caught up, and if it is the relay it holds up its site. A slow disk would slow the
watermark too.

So a node always joins the live log, exactly as one with no disk does, and the disk is a second follower with a
timestamp of its own. It fetches what it has missed, eight stretches at a time. A query takes rows from it as of
that timestamp and brings them forward with the recent log in memory, as it does a slice from home. If the recent
log does not reach back that far, the disk answers nothing. One rule thus covers a restart, a slow disk and a hung
one, and the proof that no answer predates the recovered watermark did not change.

There is no write-ahead log. The timestamp and the covered ranges go in the same write as the rows, so any prefix
of the writes is a right state. A bulk change is too large for one write: its ranges leave the saved coverage first,
and come back with the timestamp that includes it.

## What set the pace

Starting does not read the rows, so it does not depend on their number. At the standard size, from the start
command: the site answered after 3 to 4 s, and was 99% local after 5 s, in each of two runs. Most of that is the JVM and
round trips of 250 ms: the handshake, finding the relay, joining, and two or so for the missed log. About 5,500 reads
went home in between. We thought of parking those until the disk has caught up. That would have made them "local"
and slower, so we did not.

Filling memory from the disk was limited by a constant from the days of one thread: two blocks for each 2 ms step.
On real machines that was 35 to 40 MB/s, with 83% of the cores idle. With 14, and rows in runs, 470 MB take about 3 s.

The test for warmth looked at every planned block at every step. At the standard size nobody noticed. At full size
it was 87% of the busy time of the thread that follows the log. It now samples 128 blocks of each index.

It was also wrong. A node called itself warm when it had all that was *planned*, and the small tables are planned
first, since their layouts come first. It now waits for the layout of every index in use. Warmth also means rows
in memory where they are to be in memory: serving the standard traffic from the disk takes a core more for each node.

## A rolling restart

No read failed in any run. But each node's first second with clients had a p99 of 60 to 260 ms, though its rows were
in memory. Rehearsing made-up reads at the start left it at 60 to 120 ms. So a node now asks a warm neighbour for
2,048 of its recent reads and runs them sixteen times before `/readyz` passes.
In one run since, on a host that was short of CPU, the worst second had a p99 of 73 ms where it had been 119. Most
seconds had 1 to 3 ms. The p99 was 13 ms even before the first stop, so that run cannot tell the restarts' share from the host's.

On a quiet machine, in front of PostgreSQL, every second had a p99 of 1 to 6 ms but four. One was the relay's stop, at 87 ms: its
successor needs a round trip to get a stream of its own, and reads with a new token waited. A stopping relay now names its
successor, and goes on passing its own stream on for that long. That second then had 4 ms in one run and 7 in another, where the second before it, in which the node lost its clients, had 40.

The other three are each node's first second with clients: 103 to 122 ms, and 63 to 105 once the rehearsal covered sessions in front of
PostgreSQL. So it is mostly not that code's compiling, and we have not found what it is. One later run also had 16 and 52 ms
while the first node was starting.

## Catching up

After 1.8M missed writes the disks were current 12.5 s after their nodes had started, which is 144,000 writes a
second. That is 48 times the standard rate, but under five times the full size's, and we have not measured it there.

## In front of PostgreSQL, on separate machines

The figures from here on have 33M rows, which take 1.2 GB in memory, 3,000 writes a second, no tokens, and a site at 80 ms with 1% loss.
The machines have eight slow cores.

### What held up a killed site

One cache with four loops was killed under 24,000 reads a second and started again. The generator had its own machine. We had
suspected the compiler and the claim on the heap, so each was changed in turn. Times are from the start command, and each line is one run unless it says otherwise.

| | first answer, s | at the full rate, s | backlog gone, s | worst p99, s |
|---|---|---|---|---|
| as it was | 4 | 11 | 18 | 3.3 |
| five compiler threads for two | 4 | 11 | 18 | 3.8 |
| only the first compiler | 4 | 10 | 18 | 2.3 |
| no claim on the heap | 3 | 8 | 19 | 3.6 |
| an AOT cache, without its profiles | 4 | 10 | 17 | 3.6 |
| an AOT cache with the profiles of this very restart, four runs | 3 to 4 | 5, 9, 10, 11 | 9, 13, 14, over 17 | 1.0, 2.5, 2.5, 3.6 |
| threads of their own for loading | 4 | 11 | 16 | 3.2 |
| that, and three threads for queries on the disk instead of 32 | 3 | 8 | 13 | 2.7 |
| **loading threads, and [the block file](rows-on-disk.md) for RocksDB** | 4 | 6 | 10 | 1.3 |
| that, with four compiler threads, as eight loops get | 4 | 6 | 9 | 1.2 |
| 45 minutes of other changes later, eight loops, three runs | 4 | 9 to 10 | 13 to 15 | 2.3 to 3.1 |
| that build with four loops, two runs | 4 to 5 | 11 to 12 | 17 | 3.9 to 4.2 |
| that again, on a disk filled a minute before | 4 | 11 | 14 | 2.7 |

With eight cores, neither suspect mattered. Each thread's time showed what did: memory filled at 30 MB/s, because each block waited in one queue with hundreds of
queries that were reading the disk for want of it. A query on RocksDB cost 300 µs or more, so those took three cores and starved the one thread that installs blocks.
Nearly every answer was local in all of these runs, so the share of local reads had hidden the fault.

**Most of that gain was gone in the last three lines.** Memory filled more slowly in the first seconds, and the loops did half as many reads in the same time. The age of the disk explains
only a part. We did not run the two builds in turn, so we cannot say whether it is the changes between them or the machine.

**The AOT cache is still not worth having.** Its first run was so good that we began to design the training, and three more runs of the same file
did not repeat it. The usual gain was about a fifth, all of it from the profiles. And those need real traffic. A node can record its own, but was much slower
while it did, writes the file only as it exits, and has none after an upgrade or on a new machine.

What is left is code that has not been compiled yet: a read costs three times as much for the first seconds, and the compiler has some 15 s of work. The order of the
blocks was left alone. A quarter of the reads are spread evenly over the users, and a block holds all the nights of several hotels, so few blocks are much hotter than others.

### A dress rehearsal

For a rolling restart, two caches had three cores each and the generator two, on one machine, since the network between machines had a p99 of 7 ms by itself. With nothing happening,
each second's p99 was 4 to 7 ms. `bench --balance` follows `/readyz`, and so gives a node its whole share within 200 ms, which is harsher than a real balancer.

The first seconds with clients, which we could not explain before, were compiling after all. The old practice ran only the cache's own code. The sockets, the loops and
the routing were met for the first time with real clients, and what the rehearsal at the start had compiled was thrown away, since its classes were not the real ones.

| at 24,000 reads a second | p99 of a node's first seconds with clients, ms |
|---|---|
| the old practice, at 32,000, two nodes | 1,010 and 2,500, for 6 and 11 s |
| the new one, when a fault ended it after a second | 840, for 5 s |
| the neighbour's reads through real sockets until the compiler rests, five nodes | 10, 56, 83, 93 and 124, for one second or two |
| **that, and the code for imprints loaded first**, four nodes | 5, 7, 8 and 39 |

- The reads are fetched afresh for each thousand. The same ones over again would all become kept results, and the executor would never run.
- They enter by a port on the loopback address that takes only the rehearsal's own sockets. A stand-in for a socket is another class, and teaches the compiler the wrong thing.
- They have a gateway that leads nowhere, so none can reach PostgreSQL. It hears the site's real writes, so that reads pass imprints as real ones do. Sharing the real tokens
  would have been simpler, and wrong: its tidying would have dropped the tokens of real roles.
- A log of class loading showed the last stall. The node's first *write* linked some sixty lambdas on a loop.

It costs 11 to 27 s before `/readyz` passes, and ends at once if the neighbour goes. Its reads count in `tidemark_reads_total`. At three of four stops there were one or two
seconds of 27 to 52 ms, as the other node's load doubled. We did not find out why.

### Leaving before the balancer knows

The old scenario took a node's clients away and then stopped it. A real balancer learns of a stop from `/readyz`, and the node closed its connections in the same instant
that this failed: 421 reads were lost at each stop. A fixed wait would be too short for some balancers, and would slow every stop where there is none. So the node times the probes that it gets,
and serves on for three of their periods. No read has failed at a stop since, of more than a dozen.

### On small machines it is the compiler after all

The same two caches of three cores were both killed under 32,000 reads a second, which keeps them three fifths busy when all is well. Each line is one run.

| | backlog gone, s | reads that waited 5 s for a connection |
|---|---|---|
| as it is, two runs | 30 and 39 | 40,000 and 173,000 |
| the compiler not lowered after 20 s | 34 | 80,000 |
| that, with less profiling while the compiler has a queue | 41 | 188,000 |
| that, with four compiler threads instead | over 40 | 230,000 |
| only the first compiler | 23 | 0 |

Three cores cannot load the rows, compile, and serve from code that profiles itself, all at once. The first compiler alone would do, but a JVM cannot be told to take up the second one later, and it left no room
to spare. This is the case in which an AOT cache might pay, and we did not try it here. A rolling restart of these two under the same load had no error, and 20 to 64 ms in its worst seconds.

### Catching up

A cache that had been away for 8 minutes and 1.5M writes had its disk current 25 s after it joined, which is 20 times the rate of writes. After 10 s it stopped waiting for the disk, and it had copied its rows from its
neighbours by the same time. An hour away would thus take the disk three minutes, and the node no longer than a new one.

### With one cache on each machine

Two caches had six cores each and 32,000 reads a second between them, from generators on their own machines. Both were killed, and started 2 s later. Times are from the start command.

| | first answer, s | backlog gone, s | worst p99, s |
|---|---|---|---|
| before | 3.4 | 11 | 2.1 |
| [libraries loaded side by side](start-up.md#side-by-side) | 2.8 | 8 | 1.5 |
| also [statements prepared in the site, and waiting reads left alone](cold-start.md#what-the-link-had-hidden) | 3.3 | 8 | 1.1 |
| also the rest of that work, two runs | 2.8 and 3.4 | 9 and 10 | 1.9 and 1.7 |

In each run 99% of reads were local from the first answer, and none failed after it. The runs differ by as much as the builds do, so only the first step shows a gain. What is left is the
compiler: the loops take 110 to 190 µs for a read in those seconds, and under 100 later. We did not try its priority again. One more kill came 30 s after an empty start, when the disk was still being filled. That site took 18 s, and 21,000 reads failed.

Two kills of a later build answered after 2 to 3 s, and had no backlog after 8 and 9. In one of them 1 to 3% of reads went home until the tenth second, all from one node. It had started empty 40 s before, so we suspect a disk
that was not yet full. A cache that had been away for 11 minutes, with 2,000 writes a second in much of that time, had its disk current 10 s after its start command.

The power of a cache's machine was cut three times under 16,000 reads a second, once while its disk was filling. Each time it went back to a save and caught up. Only the last run
was taken to its end, 10 s after the cut: 2.3M answers of two sites were right, none was wrong, and 1,216 touched writes whose outcome the cut had left unknown.

### The second in which a neighbour stops

In a rolling restart of those two under the same load, no read failed. Half of the reads crossed between the machines, which alone gave a p99 of 6 to 9 ms. A node's first second with
clients no longer showed. But each stop had a second of 64 to 86 ms, which is about a round trip, so we suspected the relay's handover.

The compiler's log showed otherwise. A change of members began a round of fetching ahead, and during any round the loops were also given the disk's blocks. Their compiled code had long seen only pages, so
it was thrown away, on the one node that had all the clients. Now the blocks are turned on only once a round has found a gap, and a node that holds everything begins no round for a neighbour.
Bulk changes begin rounds too, so they should gain the same.

With all the clients on the node that stayed, the second of the relay's stop had a p99 of 44 ms before and 12 to 14 after, in one run each. No method on the way of a read was thrown away, but Netty's for a broken connection still were.
Those runs had single seconds of 20 to 50 ms with nothing happening, so they cannot show 5 ms.

Each start also had a second of 220 to 330 ms, but only for the generator on the starting node's machine, whose network shares its cores.
