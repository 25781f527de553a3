# A cold or overloaded cache under the main job

## The problem

[The main job](main-job-with-writes.md) starts three empty caches under 40,000 reads and 1,000 writes a second. Between 3
and 39,000 statements failed in each warm-up, and the backlog often reached into the timed part. We expected a feedback,
in which late reads take dearer paths just when there is least room. We found two small ones, a wrong diagnosis after a
pause, and a plain shortage that mattered more than all three.

## The least that it could take

| Stage | Limit | Measured in the two quietest runs |
|---|---|---|
| First read, layouts, first block | Three round trips, 0.45 s | 0.6 to 1.2 s |
| 205 MB of rows, about a third of that on the link | 1.3 s, at the pace of 50 MB/s that the link reaches | All sent after 3 to 4 s |
| Copies between neighbours | A few milliseconds | About 1 s, since a cache asks the owner again each 0.4 s |
| The backlog of those 3.3 s | 3.3 s more, since six loops serve twice the offered rate | 9 to 14 s more |

The generator gives up a statement that has waited 5 s for a connection. So the site has to reach the full rate by about
the fifth second, and most failures were of that kind and not `53000`s.

## One compiler thread

We printed each thread's time for each second. The rows were there after 4.4 s. But the optimizing compiler's one thread
was fully busy from the second second to the eighteenth, while the machine had idle cores, and a read cost the loops
170 µs where it later costs 65. The number of compilers had followed the number of loops, and each cache had two. It now
follows the cores, from two to six.

| One run each | Reads in seconds 5, 6, 7 | Worst p99 | Backlog gone | Failed, but for `40001` |
|---|---|---|---|---|
| Two compilers, with the queue and the sweep below | 15k, 19k, 31k | 5.4 s | After 18 s | 16,832 |
| Six compilers alone | 25k, 43k, 51k | 4.1 s | After 13 s | 0 |

[An earlier try](warm-restart.md#on-small-machines-it-is-the-compiler-after-all) had found no gain from more compilers,
on three cores that were all busy. Such a machine still gets two.

## Work that grew with the backlog

**Misses asked again and again.** In a warming cache, a read for which home had no room slept for 400 ms, was run again
on the thread that installs the rows, and asked again. Ten thousand waiting reads are then 25,000 runs a second, and a new
read is as likely to get home's next free place as one that is about to fail. `MissQueues` now keeps them by statement,
oldest first. An answer from home lets two go, and a step without a miss lets twice as many try the rows, on their
clients' loops. In simulated time, 10,000 waiting reads cost about 100 runs a second. With 62 reads a second against a
home that takes 50, 8 of 600 failed before and none does now.

One queue for all statements would hold reads by key behind searches, which are what home refuses first. Waking the
queue when an index is whole would do nothing for a large site, whose caches never hold a whole index. Both were only
reasoned about.

**The check of stale saves fell behind for good.** Its sweep resolved 32 reads in each turn of a loop. With 2,000 ready
sockets a turn takes 60 ms and answers 2,000 reads, and the sweep was missing from the profile altogether. A write that
has to wait for other connections' reads then gets `53000` after 2 s. A turn now resolves up to twice as many reads as
have come since the last. We saw the starved sweep, but no such write in these runs.

## A cache blamed home for its own pause

After a `SIGSTOP` of 3 s, 263 reads failed with "home does not answer". The cache had no fresh proof, so its reads fell
back, and it had heard no ping for 3 s, so it refused them. After 6 s the fault was the opposite: a pong that had waited
in the socket made home seem well, and reads went into streams that home had forgotten. Both come from acting on what
the cache knew before it stood still. For 1.2 s after a stall of its own, reads that would fall back now wait for the
site, which has its proofs again after one round trip. Writes still go at once. `PausedCacheTest` shows both faults.

## Offered load against answers

One cache with one loop shared five cores with everything else, on a busy machine, so these only show the shape. They
are thousands of answers a second in the last eight seconds of twelve, one run each.

| Offered | 14 | 28 | 42 |
|---|---|---|---|
| Before | 13 to 14 | 19 to 26 | 19 to 26 |
| With the queue and the sweep | 13 to 15 | 14 to 22 | 17 to 25 |

At 70,000 the older build answered 28,000 at first and 19,000 to 33,000 later, with the dips in the seconds in which the
collector ran. **So a warm cache had no cliff to begin with.** It refused nothing, and the excess waited in the clients'
pools. After fifteen busy loops had shared its cores for 3 s, the backlog went in 7 s before and in 3 s after, but the
machine's noise is as large as that difference. A backlog lasts long only when little capacity is spare, as in a JVM that
is still compiling.

## On a starved host

We then ran 92383274 in turn with itself less these four changes, and stopped one cache for 3 s in the eighteenth
second. The host withheld so much time that **these runs give no figure for speed, and no fair comparison.** They show
what fails when cores are short. The fourth and sixth runs were longer, for the two restarts below.

| Build | Processor time withheld, s | Searches' rows there after, s | `53000` | Found no connection in 5 s |
|---|---|---|---|---|
| Without | 1,671 | 11.8 | 38 | 824,534 |
| With | 1,048 | 11.3 | 0 | 618,545 |
| Without | 810 | 11.3 | 529 | 578,389 |
| With | 1,061 | 6.8 | 46 | 562,257 |
| Without | 292 | 5.3 | 261 | 158,945 |
| With | 379 | 4.7 | 0 | 0 |

No answer was wrong. In the last run the pause failed nothing, and its backlog was gone 6 s after the cache woke. All
three caches were then killed, and started on their disks. They refused nothing, and no read waited 5 s for a connection,
but the p99 was still 1.8 s after 14 s.

The fourth run's rolling restart began while the site still had its backlog. Its stops cut off 425 reads, and left 2,059
writes in doubt. We think that the first cache was still busy when its 5 s for draining ended, but have no trace. With
two caches, 4,000 reads a second and no backlog, a rolling restart failed no read, and its worst second had a p99 of 153 ms on busy cores.

## What is left

- A host that withholds much of its processor time still makes statements fail, with any build.
- In the first three seconds the site answers only 1,000 to 5,000 reads a second, with over 1,500 connections open. In
  four of the six runs above, home rationed it from the first second, and took only 200 to 1,300 reads a second. Home
  [finds its capacity](limits-that-follow-delay.md) from a thread that is late, and at that moment the thread's code is
  not compiled yet. That is the next thing to try. We did not record it on a quiet host.
- An owner could keep a neighbour's request until it has the block, which would save up to a second. In a large site such
  requests might fill a cache's window while others are ready, so it needs a run at that size.
- **No design spares an empty site of full size.** Its 1.3 GB take 33 s at 40 MB/s, and its 240,000 reads a second would
  cost home 80 cores meanwhile. A read may wait for 4 s. Such a site has to warm before it gets its traffic. We did not
  run that size.
- No gate was removed. The one that sheds misses when the log's thread is late [costs a quarter of the answers](overload.md),
  and is the next to question. It refused nothing in these runs.
