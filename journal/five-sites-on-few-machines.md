# Five sites on few machines

The [first run at full size](full-size.md) needed 30 machines a site for a p99 of 5 ms, with no TLS and
a hand-picked budget. With [a loop on each core](threads.md) over one copy of the rows, the aim was six
machines a site, generators included, with TLS, default settings and every kind of failure. The
last run's figures are with [those of 0f23840](figures-0f23840.md#at-full-size).

All runs had 133 million rows, 240,000 reads a second at each site, 30,000 writes a second, 1% loss and
1,500-byte packets, on virtual machines of 8 cores. None gave a wrong answer.

| run | what happened | cause | change |
|---|---|---|---|
| Starting a cache of 12 GB | It listened after 46 to 55 s | The JVM touched its whole heap first | The heap is claimed in the background: 2 s |
| One site of 6, steady | p99 2.9 ms, but 87 ms after a user's own write | The log's thread spent 63% of its time asking whether the disk held everything | Warmth is judged from a sample: 8.8 ms |
| One site of 6, with the failures | Writes at home stalled for up to 1.8 s for 16 s | Home's own caches were fetching rows from the leader | Rows are fetched ahead from followers |
| The same | After a cut of 10 s, reads took seconds for 15 s more | Below | A node goes on refusing until it has caught up |
| Five sites of 6 | Single nodes stalled for 0.5 to 5 s, all through the run | Below | The claim is made for certain, and collections begin sooner |
| The same, for ten minutes | The p99 of a typical second drifted from 4 to 15 ms | 4.3 GB of dead results; collections every 5 s | Idle results that writes have closed are dropped: 0.55 GB |
| Five sites of 6, steady | p99 of 9 to 650 ms by site | The machines were full | More machines |
| Five sites of 8, steady | p99 of 4.7 to 8.5 ms by site | The generators were late by 4 ms at p99 | More machines; the generator's checker and collector give way |

## Claiming the heap

ZGC keeps its heap in a file in memory, and gets pages for it when an allocating thread needs them.
Timing an empty JVM with a heap of 4 GB showed what that costs:

| | seconds for each GB |
|---|---|
| Pages that this virtual machine had not used lately | 3 |
| Pages that it had, allocated only | 0.5 |
| The same, touched too | 0.95 |
| The same in huge pages | 0.05 |

| option | |
|---|---|
| Touch it all first | What we had. A warm restart in 5 s is impossible beyond a few GB. |
| Let it grow | Each 2 MB stalls a loop for 1 to 6 ms, thousands of times. |
| Grow it with large arrays on another thread | Reasoned, not built. The arrays take the free pages first, so the loops do the growing after all. |
| **Read the heap's file on another thread** | Built. The pages are there when ZGC asks, and nothing in the JVM knows. The heap must then never shrink. |

It went wrong twice. First, collections began at 95% of the claimed size, and a collection takes two
seconds, in which reads allocate over a gigabyte. The log showed every stall inside a collection with the
reason "High Usage", beside a burst of 40,000 page faults. So we left a margin, and the stalls stayed.

Sampling the kernel stacks of blocked threads then put all of them in `shmem_fallocate`, and the system
held exactly as much memory as ZGC had asked for. A rewrite for huge pages touched each page with a
volatile read whose value went nowhere, and the compiler dropped that read after the first 400 MB. The log
line that said "Claimed 15744 MiB" was computed, not observed. A test now counts the file's blocks.
How much of the first fault was really the second, we did not separate.

## After a cut

While a site is cut off, its reads are refused at once. When the link came back they stopped being
refused, and waited instead, for the two seconds that the node needs to apply ten seconds of log. The
clients' pools filled, 600,000 reads queued behind them, and the site had little spare capacity to work
that off. A short outage had become a long one.

| option | |
|---|---|
| Send them home instead of waiting | Reasoned, not built. A trip home holds a connection about as long, and floods a follower. |
| Refuse whenever the log is far behind | Reasoned, not built. A site whose log has stalled, but whose requests flow, would lose the reads that home can take. |
| **Keep refusing, for 5 s at most, only after an outage** | Built, on the clients' own threads, since the log's thread is the busy one. 200 reads a second on each still pass, so a quiet site notices nothing. |

## Dead results

A search's result names a hundred ranges, takes about 10 KB, and is usually closed by a write within
seconds. Nothing removed it until the budget was full, and with memory to spare that meant gigabytes.
Capping the results' share would have hurt sites with a few large, costly results. Dropping by age would
have lost results that are still right. Instead the node checks a result that has been idle for 20 s
against the log, exactly as a read would, and drops it only if it is closed.

## Why six machines were not enough

With one site running, a read cost the cache's loops 38 µs and the p99 was about 3 ms on six machines.
With five sites running, the same machines took 60 to 90 µs, and the generator beside each had slowed in the
same proportion. The profile had the same shape, so we take the cause to be the hosts, which our own
machines were now filling; we could not see them. A slow machine then spent 3.6 cores on reads, 2.3 on
the generator and its checker, and 1 on the log, the disk and the collector.

Tried at six machines, in one run, a site each:

| variant | the site's p99 before and after, ms |
|---|---|
| No change | 19, 21 |
| Four loops in place of eight | 29, 10 |
| Seven loops, which are not pinned to cores | 9, 33 |
| Two generator threads in place of three | 26, 1,458 |

Machines differ by more than these variants do, so this settles only the last. At eight machines, giving
the cache five cores and the generator three made no clear difference either. TLS is 15% of the loops' time
and a fifth of what they allocate; a native library for it was not tried.

## The run of ten minutes

It had ten machines a site. Nine were not tried. The gate after a cut only half worked: reads waited for 5 s after the
healing, where they had waited for 15. While the log's thread applies the missed log, proofs of freshness queue behind it, so
reads had no proof, and the gate looked only at reads that had one. It now also refuses a flood that has none. A
simulated test shows that; it has not been timed at full size.

## In front of PostgreSQL

| run | what happened |
|---|---|
| Sites warmed at 100 reads a second until all said 100%, then 75,000 connections and the full load | Next to nothing was answered, from the first second to the last. The pool was shedding before the first read. |
| 9,600 connections, with sites at 72 to 99% | The two warmest sites had a p99 of 2 ms at 72,000 reads a second, and failed with the others at 140,000. |
| The same, ten minutes later, with all sites warm | Four sites held. |

Three things are wrong, and none is mended.

- **Warmth is a share of what is planned, not of what will be needed.** The nodes said 100% and, once real traffic came, 72%.
  We believe that an index was planned only then.
- **Opening connections floods the pool.** Each prepares its write statements, and the first time that a node sees one it
  is passed through. Thousands of connections see it for the first time together.
- **A flood outlives its cause.** On the built-in database, misses go to a follower, and a node with no fresh proof forwards
  only 200 reads a second. With one home node there is no follower, and a read with no proof is passed through with
  no such limit. We believe that this delays the seals, which keeps every site without proofs: `status` showed warm caches
  refusing reads. The standard run's slow cold start in this mode is probably the same fault. The next thing to try is that
  limit on reads that are passed through only for want of a proof, and one `Parse` in flight for each statement and node.

A write through the pool also cost PostgreSQL twice the processor time of a direct one. We did not find out how much of
that is the query for the WAL position that follows it, and how much the 200 connections.

## What we had guessed wrong

- That a run in which holes were never mended had found a bug. The replicas were on an older build than the
  caches, and could not read each other's rows. Every later run restarted all nodes.
- That huge pages would make reads cheaper here. Three machines with them and three without kept the
  differences that they had had before.
- That writes at home would meet 20 ms once reads left the leader alone. With one site their p99 was 10 ms. With
  five, the leader's machine is 70% busy, a quarter of that in its network's tunnel, and it was 90 ms or more.
