# The read path's roofline

## The problem

In the main job three caches use 6 to 7 cores for 40,000 reads and 1,000 writes a second, or about 160 µs a read. The
target is 3 cores. **It was not reached, and nothing below changes the main job's figure.** The profile says why. What did
improve is the cost of queries that are not prepared, and of writes on the other two workloads.

Unless a figure says otherwise, it is from single runs on six cores of an Intel virtual machine whose other cores were busy
with other work. Those only steered us. Threads were timed from `schedstat`, and frames by async-profiler with the kernel's.

## Where the main job's cores go

These are the three caches together, on 18 cores of an AMD EPYC machine. Three more clusters ran on its other 14, which
was a mistake: it spoilt all latencies, and hardware threads that share a core inflate each other's time. The total is
the same as in runs on a quiet machine, so we trust the shares.

| Cores | The timed 20 s, 4 loops each, four runs | 2 loops each, two runs | 4 loops, a minute later, one run |
|---|---|---|---|
| Loops that serve clients | 3.6 to 3.7 | 3.4 | 3.5 |
| The compilers | 0.7 to 1.2 | 0.7 to 0.8 | 0.2 |
| QUIC | 0.6 to 0.7 | 0.7 | 0.7 |
| The collector | 0.5 to 0.7 | 0.4 to 0.5 | 0.1 |
| Following the log, and upkeep | 0.3 to 0.4 | 0.4 | 0.4 |
| The way home, and neighbours' notices | 0.3 | 0.3 | 0.3 |
| The planner's drill, once in a process's life | 0.2 | 0.2 | 0.2 |
| The disk | 0.2 | 0.2 | 0.1 |
| **All** | **6.8 to 7.1** | **6.5** | **5.7** |

So the job is timed while the processes are still young, and about 1.4 cores go away by themselves. Another 1.5 are the
price of the writes and the log, whatever the reads do. No loop spins here, since loops poll only when they own all the cores.

## The limit of each part

This is one cache of four loops with its third of the load: 13,333 reads and 333 writes a second. The limits are reckoned at
100 ns for a dependent read of memory, as in [the earlier entry](cost-of-a-routed-read.md#the-roofline).

| µs for each read | Limit | Measured | What sets the limit |
|---|---|---|---|
| `recv` and `send` | 9 | 13 | A bare exchange on the loopback, which also wakes the client |
| Sleeping and waking | 0 flat out, 14 when paced | 11 | A C echo server takes 23 µs and not 9 when it is paced. Here the loops wake twice for three reads. |
| Netty's loop, and timers | 1 | 4 | |
| From bytes to bytes | 2 | 6 | What Valkey takes |
| Finding or making a small result | 3 | 6 | Two reads in three are made anew, with seven dependent reads each |
| Searches and their patches, a tenth of reads | 2 | 9 | 21 µs for one from cold memory |
| Tracking reads for stale saves | 1 | 4.5 | One note, and one stamp of the log for each range |
| Passing writes through, one for 40 reads | 1 | 8 | Two exchanges and an imprint. It takes 340 µs a write. |
| **The loops** | **19 flat out, 33 when paced** | **62** | |
| QUIC | 3 | 14 | 2,100 wake-ups a second, with a packet or two each way, at 20 µs |
| The log, the way home and the disk | 4 | 9 | 2,400 wake-ups a second |

The same process answers short prepared reads in 10 to 11 µs when it is kept busy, of which 5 are the kernel's. That is
the roofline. A paced read runs the same instructions, and pays two to three times as much for them in every row of the table,
which we put down to cold processor caches; the machine has no counters to confirm it. No method of ours has 0.6% of the process.

At its limits the paced job would take 40 µs a read, or 1.6 cores. To get from 5.7 to 3, nearly every row would have to halve,
and we found no single change that gains over 5%.

| Tried or weighed | Result |
|---|---|
| Two loops and not four, as a stand-in for gathering idle lanes on fewer threads | Wake-ups fell from 14,000 to 7,000 a second, and the loops' time by 7%. It puts more clients behind each long query, so it was not built. |
| Putting off the drill until the compiler rests | It would only move 0.2 to 0.4 cores out of the timed part. Not done. |
| One timer for all of a thread's sweeps of reads | They are 1,600 of a cache's 9,000 wake-ups a second, so about 1.5%. Not tried. |
| Fewer packets | Each parcel goes two or three times, and the library acknowledges every copy at once. This is the largest part that one change could halve. Not tried. |

## Queries that are not prepared

Django and Sequelize send literals, and node-postgres parses the unnamed statement each time. Neither took the short path of
[repeated reads](cost-of-a-routed-read.md#repeating-it-from-the-bytes). A text with literals was lexed twice, once for its traits and once to lift its
literals, which was a third of a loop's time. Each such text also stayed in the loop's table long enough to cost the collector 3 µs.

A loop now keeps **precedents**. For a Parse that is the message's bytes. For a Query it is a template: the text with a blank for each
literal that the scanner lifted. Another text fits if it has the same bytes between the blanks, and a plain literal of the same type in each.
A hash that skips numbers and strings finds the one candidate. The lexer stays the only judge of words, since a template is cut where it said, and anything but
digits or a string with no backslash goes to it. `TemplateTest` holds half a million edited texts against it.

| Loops' µs for a read, user + kernel, flat out | Before | After |
|---|---|---|
| Prepared | 5.2 + 5.1 | 5.7 + 5.4 |
| The unnamed statement | 8.9 + 6.4 | 5.5 + 4.8 |
| Literals | 15.9 + 6.0 | 5.7 + 4.8 |
| Literals, three reads between `BEGIN` and `COMMIT` | 21.0 + 8.0 | 11.6 + 8.3 |

Those are three queries in Django's and Sequelize's spelling, by pgbench with 32 connections and one statement in flight on each. In a
transaction the template only spares the lexing. Our one attempt to time this on a quiet machine failed, since pgbench's logins at 150 ms outlasted its run.

A precedent is shared by a loop's sessions, and holds for those with the same role and settings. One for each session would have been simpler
to prove, but a pool of 100 would learn 500 queries 100 times. A text gets one only when it is seen again, so that a trace's id in a comment
costs no template. Such texts gain nothing, and nor do literals in a Parse, which are not lifted at all.

The new path showed [an old bug](bug-read-that-came-with-its-save.md) of the short path.

## TLS

A prepared hit took 19 µs over TLS with the compiler still at work on the same core, and 11 without TLS. Of the loop's time the JDK's engine had 16%, and
Netty's handler and pipeline about as much. Calling the engine directly could save the second, and is still not built, for
[the earlier reasons](cost-of-a-routed-read.md#tls).

## The other workloads

With all writes at the site, a cache took 2.2 to 2.4 cores for 15,000 reads a second on either. The reads were not the cause. Each
write took 1 to 3 ms of a loop to ask whether its connection had read a stale row again: every such row against the last 128 reads, at about 3 µs a pair.

- A read now first says whether any of its ranges can hold the row, which nearly none can.
- An update of a range of keys was held against every stale row of its table on other connections. It now meets only those in its range.

| 15,000 reads and 400 writes a second, 150 ms away | Before | After |
|---|---|---|
| The tracker's median and p99, ms | 9.5 and 179 | 0.23 and 6.0 |
| The tracker's cores | 2.1 | 1.5 |
| The brokerage's cores | 2.0 | 1.65 |

The tracker's second run had a warmer process, and the brokerage was seconds behind in both. The two changes were timed
together, but the tracker's cost was mostly of the second kind and the brokerage's all of the first. On the crowded EPYC machine, with
five cores for a whole cluster, the tracker's median was 909 to 4,981 ms before and 22 to 62 after, in three alternate runs that also had the next change.

### A wrong guess: the brokerage's collapse

The brokerage still fell seconds behind. Four of its writes in five meet a read that is unresolved, and so take a second round trip with
their rows locked. We took that for a convoy on busy rows. A lone `UPDATE` or `DELETE` now takes that trip *before* it runs, in the way that a migration does,
and goes on after 100 ms without the log. In the simulator its row was locked for 156 ms, and is now for under 15.

The brokerage collapsed as before, with no lock awaited. We should have looked at `pg_stat_activity` first. It showed 45 connections waiting for the site, which was the whole **pool**:
320 writes a second hold 51 for a round trip each. With twice the pool, it keeps up either way.

| 12,000 reads a second, twice the pool, one run each | The trip after the write | Before it |
|---|---|---|
| A write's median, p99 and p99.9, ms | 315, 455 and 709 | 322, 395 and 434 |
| A write that fails its `CHECK`, median | 161 | 326 |
| A read's p99, ms | 23 | 21 |

We kept the change, since a write that commits by itself should not block home's own writers for a round trip. Its price is a trip for a write
that fails or finds no row. The real cure is to need no second trip. Waiting in the site would at least hold no connection, and was not built.

The brokerage remains far from four times a standby. One write in twelve is a blind one that gets `40001`, and 0.25% of reads then go home.
