# Where a cache's processor time goes

## Problem

With rows held, a node served about 12,000 Fernway reads per CPU second, against a target of four
times a PostgreSQL standby's 8,000. Following the log had to take under 10% of a core at 30,000
writes/s. In profiles, finding a key's page and its place in the page led both.

## Method

`Timings`, in the tests of `tidemark.cache.rows`, runs queries and frames of 60 writes on one thread
over 20,000 hotels' nights (7.3M rows) and 1M rows whose text keys share 20 bytes. Keys are drawn
evenly, so nearly every look-up misses the processor's caches. It ran under ZGC on a 32-core AMD EPYC
virtual machine at a load average of 50 to 110, with no hardware counters.

Two processes with the same code differed by up to twice, and one run ranked the variants backwards.
Pinning all the variants to **one** CPU at the same time gave them the same noise. The absolute
figures remain high.

| thread CPU time, median (best) | before | steps 1-4 | steps 1-5 (131e406) |
|---|---|---|---|
| a logged write, all rows held, ns | 3,210 (1,850) | 1,730 (1,170) | 1,740 (1,190) |
| a logged write, 2% held, ns | 1,110 (740) | 660 (430) | 530 (330) |
| city search, µs | 307 (188) | 169 (123) | 158 (111) |
| 4 nights of a hotel, ns | 3,370 (2,150) | 3,120 (1,790) | 3,400 (2,060) |
| a row by a long text key, ns | 5,190 (3,160) | 3,160 (1,930) | 3,460 (2,250) |

With 200 hotels, which fit in the caches, the old search's best round took 67 µs. So two thirds of it
was waiting for memory, and the executor was not the place to look.

## What was done

1. **Look-ups in batches.** A look-up is a chain of reads, each waiting for the last. Java has no
   prefetch instruction, so `Prefetcher` takes each step for up to 32 keys in one short loop, and the
   processor overlaps the waits. A frame's stamps in `RecentChanges` are read in the same way.
2. **Four marks in a page**, packed in one `long`, so that a search walks a fifth as far. A write
   that changes a row's length places them again.
3. **Stems.** A run of the directory takes its eight-byte prefixes after the bytes that its keys
   share. This is most of the gain on long text keys. Steps 1-3 are 257f6af.
4. **A join announces its next ranges.** The driving scan previews the rest of its page, and works
   out the inner ranges twice. That cut a cold search by about a quarter. On rows that are already
   in the processor's cache it costs about 15%, so it is off for indexes under 1 MB and for scans
   with conditions, and starts with 8 rows in case a limit ends the join. These two shares are
   relative to "4 nights" in the same process.
5. **The batch's pages are used, not found again;** binary search has no branches; leaves are half
   the size; a page keeps its upper bound's prefix. These were measured together. A lone cold
   look-up became 9% slower, probably since guessed branches had been starting its reads early. That
   is 0.3 µs on point reads against 10 µs on searches, so for Fernway's mix it is a small gain.

A page's fixed cost rose from 152 to 168 bytes, or 1% of held rows.

A kept search decoded all its suspect ranges before checking the first. It now decodes them as it
goes, and an old result stops at its first match. `ProvenResult.extend` had been 7.6% of a node's
thread. In the next profile the whole check, with its look-up, had gone from 10.7% to 5.2%.

Making a zstd context took 16 µs, against 4 to 8 µs to compress a 3 KB frame and 3 µs to expand it.
Each thread now keeps its own. Only the leader and relays gain, since frames travel plain in a site.

## Wrong guesses

- I expected batches of 32 to hide most of the waiting. They hid about half. A key touches six or
  seven different 4 KB pages of memory, so the limit may be the walking of page tables. G1 with huge
  pages ran the same search in 119 (97) µs beside ZGC's 234 (123), which fits but does not prove it.
- Decoding records into objects looked costly. It is 7% of a logged write, so it stays.
- The first batched search advanced all 32 binary searches in step. It was still 40% of the
  prefetching, and a plain branch-free search for each key replaced it.

A table from first-column hash to page, and redoing just the groups that a write touched, came later:
see [patching results](patching-results.md).

## Idle links and idle nodes

Every far cache pinged each replica eight times a second. At 750 caches that is 6,000 packets/s each
way at each replica, and it took 54% of a core there.

A slower ping after some seconds without traffic would not have helped, because at full size each
cache writes about twice a second. Instead, QUIC's acknowledgement of any message counts as the
answer, and a ping is sent only after 2 s of silence or when an answer is late (b7d1a71). The replica
lost its timer for each connection, and relies on QUIC's idle timeout. The same test then took 11% of
a core, on a less busy machine (one run each).

A relay probes every 50 ms, so it still suspects a replica after 750 ms. An idle cache noticed a cut
after 2.6 to 2.7 s, and still answered 0.8 to 1.0 s after it healed. The price, reasoned and not
measured: a write that is the first to use a connection to a replica which has just restarted can
wait about a second longer.

Three sweeps for overdue requests now run only while something waits (baceb74). An idle node's thread
wakes about 115 times a second instead of 255, and its QUIC thread 16 times.

## Following the log, measured as a whole process

A profile had put it at 10 to 11% of a core. `bench/scripts/following` now reads the process's own
time. Before the steps below it gave 9.5 and 10.7% on two nodes, though the database, on three cores,
managed only 22,000 writes/s. The figures after them are
[those of 0.1.0](figures-0.1.0.md#following-the-log). The machine was shared, and two
builds that differed little read 7.5 and 10.2%, so the steps are not separated in the whole figure.

| step | effect |
|---|---|
| Frames every 10 ms, and within 2 ms only once home has answered the site (a6840a1) | A follower's thread wakes 140 times a second. It could get 500 frames. |
| A table of the spans that pages cover, asked before any search (48cd1fc) | With a tenth held, 630 to 290 ns a write in `Timings` |
| Not reading a page's low key just to weigh it (6cc3007) | With all held, 1,240 to 1,030 ns; one run each |
| The backlog of frames is a list (917ba58) | Adding to its tree had been 3.5% of the process |
| A settled node's upkeep runs every 100 ms (d0ecd16) | 30 fewer wake-ups a second; too small to see |
| G1 with huge pages, tried once and not taken | 7.5%, when ZGC read 8.3 to 10.2. Its pauses cost p99. |

**Where to join frames.** Batching on the way down a site's tree would save as much, but nodes would
then differ by 10 ms, and a pooled connection that took a label from one would wait at the next.
Joining at home keeps a site's nodes in step. Only a timestamp from home can then be ahead of the log,
and home knows when it gives one. That is reasoned. In one undisturbed run a read after its own write
had a median of 0.37 ms, against 0.30 for all reads. The saving shrinks as a site writes more: at 300
writes/s we reckon 285 frames a second, and measured 10 and 13% of a core.

The new timing failed two fault tests, and both showed old flaws (6aedddf). A catch-up joined frames
from both sides of a healing, so its reader asked home for a repair of its own. And a relay that joined
a restored history after its followers made them drop everything a second time.

**Not built:** applying a write only when its page is next read. The changes must still be applied
before the recent log forgets them, and at scale 1 few pages get two in that time. A filter on the hash
of the first column cannot replace the table of spans, since a page also covers keys that do not exist
yet.

I expected wake-ups to be most of the cost. With them cut, finding and changing pages is still two
fifths of the process, nearly all of it waiting for memory.

## Reading pages that a bulk update has left stale

A search reads about four rows from each of 100 pages, and each page first repeated the update on all
its rows. Now a short scan repeats it on a copy of its own rows (f622757). One scan in 32 does the
whole page, so that busy pages soon stop paying; a count for each page would have tipped all of a
city's pages over in the same search.

| `Timings 10000 bulk`, µs a search, two runs each | whole pages | own rows |
|---|---|---|
| the very first | 13,500, 16,400 | 4,700, 4,700 |
| the next 39, after the first update | 4,600, 5,700 | 1,100, 1,500 |
| after the sixth update | 1,200, 1,900 | 250, 280 |

The first updates cost more because the code is new to the compiler: rewriting 3M rows took 1.4 s for
the first two updates, and 0.4 s from the fourth. Taking in the first marker also stops the thread for
10 to 15 ms. That remains.

I guessed that the first update threw compiled code away, and the JVM did log 23 such events in that
second. But with its speculation turned off (`-XX:PerMethodTrapLimit=0`) that second's p99 was 82 ms
against 100, in one noisy run each.

## What is left

- An idle node takes 3 to 4% of a core. Of one node's 3.0%, its own thread had 1.7, ZGC's director,
  which wakes 100 times a second, 0.7, and QUIC 0.4.
- Under Fernway a search's recompute is still 30% of the thread, and system calls 27%. A read took
  about 65 µs of CPU, so the target of four times a standby was not shown here.
