# What a read costs in front of PostgreSQL

## The problem

A read of the travel workload took 38 µs of processor time, and nobody knew how much of that could be saved. The fast path served only the
built-in database, and the other two workloads and TLS had not been measured.

## Method

Everything ran on one virtual machine of 8 AMD EPYC cores: three for PostgreSQL 18 and home, two for the cache, and three for the generator. The scale was 0.05, with
all rows held, 256 connections and no tokens.

The machine's speed changed twofold or more within minutes, even when it reported no stolen time. Our first comparisons, run one after the other, showed a gain of 9% from
huge pages for code, and none from the fast path. Both were wrong. So each variant then ran **at the same time as its rival, on the same two cores**, as the only cache of a site of its own.
Such pairs agree to about 1 µs.

## The roofline

A client that does not pipeline costs one `recv`, one `send` and a share of an `epoll_wait`. Here the loopback also delivers the reply inside `send`, which is over half of that call.
An empty statement measures this floor. The rest is reckoned at 100 ns for a dependent read of memory, eight of which can overlap, and 20 ns for a row.

| µs | kernel | least other work | roofline | measured, by pgbench |
|---|---|---|---|---|
| An empty statement | 10 to 12 | | | 13 to 18 |
| A hit | 12 | 2, which is what [Valkey takes](hit-path.md#the-first-profile) | 14 | 17 to 22, or 1.2 to 1.6 times |
| A recompute of four rows | 12 | 2, seven reads to find the page, and the rows: 3 | 15 | 25 to 27, or 1.7 times |
| A search of 100 hotels | 12 | 2, 700 overlapped reads, and 500 rows: 21 | 33 | 185 to 255, or 6 to 8 times |

The search's figure is from a cache that was still filling with results, and an eighth of its time was the collector's and the compiler's. In the travel workload, where many searches are
patched or kept, one takes about 100 µs. Its profile is flat: a quarter goes to fetching ahead, a third to the scans of nights, and the rest to ranges, groups and the sort.

This is where the time went for the brokerage workload flat out, at 62,000 reads a second and 32 µs each:

| Part | Share |
|---|---|
| System calls | 41% |
| Finding or making the result | 20% |
| The session, from bytes to bytes | 11% |
| Netty and the connection | 8% |
| QUIC, the gateway, the log and the disk, with 1,500 writes a second | 12% |
| The compiler, still, after 90 s; the collector | 4%; 1% |

Checking imprints takes 1% of the travel workload, although nearly half of its reads have a write to check against. The statement figures take 0.5%. No call can be
spared, and outside the kernel no method has more than 5%. Most of what stands out is the first touch of one of a connection's forty objects, which have left the processor's cache since its last read.

## Repeating a read

We had refused a fast path because it would repeat every check of whether the site may answer. `Repeats` repeats none. When the general path has answered a prepared query, the statement remembers the
very objects of the settings and the verdict. While those and the catalog are the same, and the session has nothing open, the next call goes straight to the code that works out tokens and reads.
If that has to wait or fails, nothing has been written, and the general path finds the read on its message.

| µs of user time for a statement, side by side | general path | repeated |
|---|---|---|
| Brokerage, the loops alone, three samples | 22.6, 24.9, 23.9 | 21.9, 22.8, 21.8 |
| A single hit | 10.3 | 9.7 |
| A single recompute | 13.9 | 13.0 |
| Hits in pipelines of 16, three samples | 4.2, 4.4, 2.8 | 4.0, 2.9, 2.3 |
| Recomputes in pipelines of 16 | 7.1 | 5.7 |

That is 3% of a single read and about a fifth of a pipelined one, where the built-in database's shortcut had doubled pipelined hits. The general path had been made cheap already, and waits for memory only move to whatever touches the object next.

## Repeating it from the bytes

The waits move only if the object is still touched. A third of a read's time outside the kernel went to Netty's pipeline, the session's queue of messages and the checks between them, nearly
all of it as first touches. So a session that is **at rest**, with no transaction, nothing queued, nothing unsent and nothing in PostgreSQL, now leaves a `Repeats` with its connection. The lane asks
the connection before Netty, which receives into its loop's buffer, answers from those bytes and sends. That touches about eight of the connection's objects. Any other turn ends the rest, and a
group that cannot be answered at once goes to the session untouched. Its statement then has to be learnt again, so that a slow one is not run twice each time.

Two caches shared two cores and were both saturated, each by its own generator with 256 connections. These are µs of the loops' time for a read, in four samples of 5 s, between which the machine's speed changed:

| | before | after | gain |
|---|---|---|---|
| Brokerage | 46.3, 43.2, 37.4, 24.9 | 33.9, 31.4, 27.8, 21.7 | 13 to 27% |
| Tracker | 25.2, 27.4, 25.0, 33.0 | 20.8, 21.7, 20.7, 29.0 | 12 to 21% |

The kernel then had half of the loops' time, finding the result 30%, and all the rest a fifth.

A lone look-up waits for memory about twelve times in a row. It now reads a leaf's prefixes, a page's marks and the bytes after the mark each in one go, before it compares any, and a scan backwards
seeks its start. That gained about 3%, in 15 of 16 samples, and lost 1.5% in the other. The new side also had the collector's flags of the table below.

## What ends the search for the rate

On two cores of those machines it was not the processor. The brokerage's search ended at 29,000 to 31,000 with 1.5 to 1.7 cores busy, and the same process then held 42,000 for 30 s with a p99 of 1.8 ms.

| Suspect | What we saw |
|---|---|
| The compiler | It took 0.1 to 0.35 of a core all through the search, which ends 90 s after the start. Code that runs 75 times a second, such as passing a write through, gets hot only then, and the planner's drill runs then too. |
| Threads beside the loops | A loop waited for its core for over 1 ms about 25 times a second. The disk's writer had the core for a quarter of that time, and the collector and compiler for about as long between them. The machine's own daemons had 7 to 20%. |
| Going round all pages | In some runs the log's thread took 0.1 s more every 10 s, and most failed steps fell there. We blame a refreshed layout, which set off a round of fetching ahead even on a node that holds every block, and no longer does. No profile caught it. |
| The collector | It takes 2 to 3% of the processor. Close to saturation a cycle lasts 1 to 2 s, and the tracker's p99 was then 100 to 200 ms. |
| Applying the log | It takes 0.05 of a core, but QUIC takes 0.1 to 0.15, for about 570 wake-ups a second. |
| The generator | It was under 0.3 ms late at p99, except while we traced the scheduler. |
| Reads that wait for a write | The tracker has 0.3 to 0.7% of them over 5 ms, and more at a low rate, since those after their own write are as many at any rate. |

The last had made the search itself unsound. A low rate could just fail, which ended the climb, and each lower one was then worse. The tracker gave 66,000 and then 13,000 on one machine. The climb
now goes on until 3% are slow, for every system, and the rate that is reported must still hold for 1%.

With all that out of the way, the search ends with 1.75 to 1.85 of the two cores busy. We also ran it once on each of fifteen machines, about half with each build. That showed only the machines: the same build gave 14,000
on one and 76,000 on another.

## What did not pay

| Tried, side by side unless said | Result |
|---|---|
| Promoting rows after one cycle of the collector, with no proactive cycles | 1.4 against 1.7 s of collecting on the brokerage, and 2.9 against 2.5 on the tracker. Not committed. |
| A lower priority for the disk's writer, and for the collector and compiler too, changed every 4 s in one process | Of about 185 seconds each, 68, 67 and 61 had a p99 over 5 ms. Not committed. |
| Huge pages for compiled code | 22.8 against 23.2 µs in the loops |
| The JVM's usual inlining | 21.2 against 21.2 µs, and more compiling |
| One shared mark for equal row formats, to spare a hit the comparison of columns that led a cold profile | 2.6 against 2.4 µs for a pipelined hit, and no better while cold. Not committed. |
| Huge pages for ZGC's heap, alone | 39 against 41 µs, within the noise |
| Generational Shenandoah with huge pages, alone | 44 against 41 µs |

## TLS

Once warm, the JDK's TLS takes a tenth of a cache's time, or about 7 µs a read, and under half of that is the cipher. With `netty-tcnative` and BoringSSL on the class path,
it was 8%, and the loops took 30.7, 32.7 and 30.9 µs against 31.9, 35.9 and 32.0. That is 2 to 3% of a read. We left it out: it is another native library for each platform, it would
become the default for home's links and the pool too, and direct TLS would need its ALPN set up anew. No code was changed to try it. Handshakes were not timed.

Over TLS a repeated read skips the session but not Netty. The JDK's engine takes a tenth of the loops' time, and Netty's handler and pipeline about 13%. Calling the engine directly could save
most of the second, but would repeat Netty's handling of torn records, new keys and closing, and was not built. Side by side, twelve samples gave the new path anything from 21% more time to 28% less.

## The rate

These are the highest rates with a p99 under 5 ms, on two cores, in two rounds. The cache was 80 ms from home and had its tables pinned, and the standby ran straight after it with 16 connections.
The two cannot run at once, so each ratio has the machine's changes of speed in it. No answer was wrong.

| Reads a second | cache | standby | ratio |
|---|---|---|---|
| Travel | 37,500; 22,300 | 3,500; 4,500 | 10.7; 5.0 |
| Brokerage | 43,700; 25,100 | 27,400; 16,100 | 1.6; 1.6 |
| Tracker | 13,600; 11,000 | 7,900; 7,700 | 1.7; 1.4 |
| Brokerage with TLS and no delay to home, against the same standby without TLS | 12,700; 20,600 | none at that time; 16,100 | 1.3 |

**Four times a standby holds only for the travel workload**, whose searches PostgreSQL has to run anew each time.

- The brokerage's reads are short. At its best the standby took 67 µs for one, so four times would leave 17, of which the kernel takes 12 and following the log 4.
- The tracker was limited by waiting, with half of the processor idle. Flat out it served 49,000 to 68,000 a second. Its users reopen tickets of the projects that are read most, so
  about one read in a hundred waited for the log. Home's three cores were overloaded, with commits at a median of 17 to 21 ms, and those reads took over 5 ms. A faster home would show more, but we had none.

## A compiler that overload starves

When pgbench saturated two new caches on the same two cores, a hit took 54 µs of user time for about 40 s, and 10 µs afterwards. The optimising compiler has a low priority, so that it does not delay reads,
and busy loops then leave it almost nothing. That is our reading, and we did not try another priority. An empty cache on two cores that was ramped to 30,000 reads a second in 20 s had not recovered a minute later.
