# Patching results instead of running them again

## Problem

On one core, with 3,000 price writes a second, the city search ran at 6.8 times PostgreSQL's rate, and
8.1 times in pipelines. The targets were 20 and 100 times: about 85 and 11 µs a search.

Of 55,000 pipelined searches, 33% were hits, 46% found their result closed and 21% had a key never
seen before. Whole runs took 74% of the thread, nearly half of that in finding pages, and checks 7%.
There are half a million keys. After n searches about 42,000/n of them are new (worked out from the
distribution; at 1.3 million we measured 3.9%). So closed results are the lasting cost, and a closed
result has usually lost only a few of its hundred hotels.

All figures here are from a shared 32-core AMD EPYC virtual machine, where a wait for memory seemed to
cost about 300 ns and the same code varied by half from one minute to the next. Variants of `Timings`
ran at the same time on one CPU, under G1 with huge pages unless ZGC is named. `Timings 20000 40000`
is skewed searches at 40,000 a second under those writes, without the protocol.

## Options

| design | extra state | outcome |
|---|---|---|
| Prove that the touched groups cannot enter or leave the top N | none | Reasoned only. When a listed hotel gets dearer, the 21st is unknown, and a fifth or more of touched hotels are listed. |
| Keep each group's aggregates, and apply the log's differences | every group | Reasoned only. It reads no rows, but needs a rule for each aggregate, and has none for `min`, `max` or a sum of doubles. |
| **Keep the first rows and some spare ones, and redo the touched driving rows** | about 1.4 KB a search | Built (ef5cb0d). |
| Keep a second copy of the joined rows, by city and night, in columns | the table again | Reasoned only; see the end. |

The third needs no SQL semantics of its own. A touched driving row goes through the same operators as
ever, so `HAVING`, left joins and the order of a floating-point sum come out right by themselves. Each
kept row has bytes that sort as it does, ending in its driving row's key, which is how ties fall in a
whole run. The merge therefore decodes nothing.

- A ranking holds **every** row before its cut-off, and no redone row beyond it may enter. With fewer
  rows left than the limit, the query is run whole.
- A chain of the log that is long or forgotten costs only its own driving row, where it used to cost
  the result.
- A ranked run computes more rows than the query wants, so it can fail where the query does not. An
  error from it only starts a plain run. It also computes every value that could fail for every row, or
  a patch might succeed where a whole run raises an error.
- If a patch fails, for missing rows say, the result is checked the old way, and can still serve while
  it is refilled.

One node on one core under ZGC at ac70e93, against the same code with patching turned off. They ran
one after the other, each after 50 s of searches:

| thousands of searches a second | patching | without |
|---|---|---|
| pipelines of 16, three runs of 10 s | 45, 37, 29 | 9.1, 7.8, 6.7 |
| no pipeline, two runs of 5 s | 18.9, 17.5 | 8.2, 8.5 |
| hits / patches / whole runs, first pipelined run | 63 / 33 / 4% | 39 / 0 / 61% |
| memory counted for a result | 6.5 KB | 4.7 KB |

Part of the gain is that a faster node has seen more keys, and finds each less stale.

## Then the waits for memory

**Hints for pages (dc37c63).** A table from the hash of a key's first column to a page, whose neighbour
is tried too. A whole search went from 120 to 105 µs, and a logged write from 1.11 to 0.82 µs. A row by
a long unique key went from 2.0 to 2.1 µs; an index whose hints are mostly wrong uses only a sixteenth
of them. A page costs 24 bytes more, or 1.4%. Hints hold pages' numbers, because references would keep
evicted pages alive.

**One walk of the log for a city (5a379b0).** With patching, checking became a third of the time. Each
of a city's hundreds of results walked the same hundred chains, mostly past other dates. Results with
the same groups now share a `Watch`, which walks the chains once and notes four bytes of each key. A
search went from 19.2 to 15.6 µs (medians of five rounds). Watches take up to an eighth as much memory
as the log, beyond its budget. Walking all of a result's chains in step was the alternative. It shares
nothing, and we did not build it.

**Integers summed from stored rows, and coarse stamps (c2a0661).** Decoding values was 14% of a warm
search, and loading stamps 10% of a kept one. In the next profile, of a whole node, they were under 4%
and 2%. They were not timed by themselves.

## Other workloads

We first ranked every query that could be, from its first run, and expected the tracker's and the
brokerage's top-N lists to gain. They read 100 and 50 rows, and at that size a patch costs what a run
does. Two clusters ran at once on four overloaded cores, with and without patching, at scale 0.03 and
5,000 reads a second. Each cell is one pair of runs, and no answer was wrong.

| resolving reads, % of the thread, with / without | Fernway | tracker | brokerage |
|---|---|---|---|
| ranked at the first run (about c2a0661) | 36.5 / 40.8 | 25.9 / 24.6 | |
| ranked once closed, but for joins with a limit (02c05c4) | | 26.7 / 24.6 | 22.2 / 21.5 |
| and only from 150 rows read (df5e770) | | 25.4 / 25.8 | 19.9 / 20.5 |

The first row cost the tracker 44% more memory for each result, and the last 2%. So those two workloads
now neither gain nor lose. Fernway gains little at this rate, since half of its 500 searches a second
were new. Larger single-table lists do gain: the top 10 of 365 rows took 24 µs whole and 6 µs patched
after two writes (ZGC; the patch had the advantage of warm rows).

## What did not help

These were a few lines each, and were not committed.

- Reading all of a ranking's cache lines before a patch: no difference.
- Reading a page's marks together in every search of it: about 4%, too little to keep.
- Trusting a watch's suspects after one step of their chain instead of eight: 2% under ZGC, for 5%
  more patches.
- Huge pages. We expected a half, as in [an earlier run](cache-cpu.md), and saw no clear difference
  (22 to 34 µs against 22 to 27, on separate CPUs).

## Checking it

`PropertiesTest` patches rankings of random queries through random writes, against whole runs.
`PatchedResultsTest` does so through a whole cache, with bulk changes, lagging partitions, schema
changes and a forgetful log, and judges each answer at its label. Both found one real bug at once: redone
rows of a descending scan came in ascending order. `SuspectsTest` checks watches against a plain search.

| planted bug | caught by |
|---|---|
| a patch keeps the old start of the interval | 4 of 4 seeds |
| a bulk change touches no driving row | 4 of 4 |
| a patch's new ranges are not recorded | 1 of 4 |
| no note for a long or forgotten chain | 2 of 4, and `SuspectsTest` |
| a watch drops notes and does not say so | `SuspectsTest` |
| a row beyond the cut-off enters | **none**; a directed test now does |

The simulator adds little here: its tables are so small that 2,000 seeds, which all passed, made
1,572 patches. `PatchedResultsTest` passed with 150 seeds.

## What is left

**100 times was not reached.** At 27,500 searches a second, the thread spent 34% in patches, 25% in
checks, 14% in whole runs and the rest on look-ups, the protocol and the log. By our count a patch is a dozen waits
for memory, one after another: the result, its notes, the change, the hotel, its nights, the ranking.
The hot spots left in the profile are such waits, and none is over 8%.

The copy by city and night would make a search one short sequential read, and with typed loops might
take 5 µs. We estimated that at 65 to 95 times, with the protocol. It would be a second executor, for
integer aggregates over one shape of join, and we did not build it.

A new key still costs 100 to 190 µs, so a node is far below these rates until it has seen a few hundred
thousand searches. Results that are never read again are kept all the same; we did not try otherwise.

## A miss ran twice

A query that missed at its owner ran once to its first gap, and again to list all the gaps. The first
run now asks at that gap whether this node would gather rows, and goes on if so (a7ea9fa). We did not
time it.
