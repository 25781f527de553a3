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

## What is left

Measured on the same busy machine, three nodes at scale 0.03:

- An idle node still takes 2 to 4% of a core. A quarter to a third of its thread's share is
  `FetchAhead` walking its pages, and ZGC's director wakes 100 times a second.
- At 30,000 writes/s, applying frames took 8% of a core on a node that held every row, and receiving
  them 2 to 3% more. That is at the target, not under it.
- Under Fernway a search's recompute is still 30% of the thread, and system calls 27%. A read took
  about 65 µs of CPU, so the target of four times a standby was not shown here.
