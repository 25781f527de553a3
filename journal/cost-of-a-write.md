# What a write costs PostgreSQL

## The problem

With 400 clients on one prepared `UPDATE`, a write through a cache cost PostgreSQL 378 µs, and a direct one
114. Nearly every write found a connection that another session had used. It was reset with eight statements,
the statement was parsed and planned again, and a further query fetched the WAL position.

## What changed

- **Nothing is reset that the catalog shows to be untouched**, and **commits share one query** for their
  position. Both came with [judging by the catalog](judging-by-the-catalog.md).
- **Statements stay on their connections.** Keeping them under the clients' names was the smaller change, but
  JDBC and Rails number theirs in order of use, so equal names would rarely have equal texts. They get names
  of ours instead, which are put into each Bind and taken out of errors. The key has the text, the types, the
  columns that the client was told, the settings that bear on parsing, and the catalog's version. A text that
  may fix the time, or fold in a setting, is not shared.

An existing test caught the one fault: a stranger saw the shared texts in `pg_prepared_statements`. They are
now closed before any statement that may read that view.

## Measured

On a quiet machine of 8 cores, with PostgreSQL on two, a write cost 261 µs at 6,661 a second, against 159 µs
directly. That is 1.64 times, and misses the target of 1.3. It is one run of both changes together; neither
was timed alone, and what remains has not been broken down. The candidates are the seals, which follow each
other without a pause while writes come through the pool, and the shared look. An insert that takes a
sequence's value also pays for a `DISCARD SEQUENCES` whenever its connection changes hands.

Two later runs on such machines gave 1.90 and 2.04 times. The second was broken down by process, over three seconds:

| of each write's 163 µs | µs |
|---|---|
| The 50 backends that run the writes | 116 |
| The WAL sender, which direct writes pay for too | 25 |
| The seals, 140 a second | 15 |
| The shared looks | 8 |

The server's log showed a Bind and an Execute for each write, and nothing else. So pacing the seals and looks could gain a seventh
at most. The rest is in backends that do the same work as direct ones, at nearly twice the cost. Our guess is that fifty of them, each asleep
until its look is over, find the processor's caches cold. Lending fewer while PostgreSQL is busy is the next thing to try.

Six more runs, once seals had become cheaper and more frequent, gave 1.45, 1.70, 1.72, 1.74, 1.79 and 2.36 times. A direct write alone cost from 67 to 117 µs in
them, so the machines vary more than any change of ours. The looks had grown to a ninth of the whole, so we tried leaving 3 ms between any two that
serve eight writes or more. That gave 1.79 and 2.07, which settled nothing. So we ran a pause of 4 ms (0833faca) against none on eleven machines, in both orders. With it the median was
2.01 times (1.69 to 2.38), and without it 1.80 (1.55 to 2.28). The pause makes things no better, and it delays every write's reply. It was dropped.

## The same rate, and fewer connections

Those ratios compare different rates: the direct writes run flat out, at twice the pooled ones'. So we added a third measurement, of direct writes paced to the rate that the pooled ones had just reached,
and read each process's time from the kernel's scheduler. These are µs a write, in the second round on each of two machines.

| | writes a second | backends | WAL sender | seals | looks | all |
|---|---|---|---|---|---|---|
| Direct, flat out | 19,300; 35,100 | 88; 46 | 14; 9 | 1; 1 | | 102; 55 |
| Through a pool of 50 | 11,300; 21,800 | 115; 52 | 27; 16 | 11; 5 | 7; 4 | 160; 77 |
| **Direct, at that rate** | 11,200; 21,900 | 121; 64 | 36; 18 | 4; 1 | | 161; 83 |
| Through a pool of 20 | 10,900; 16,900 | 84; 52 | 31; 22 | 24; 14 | 12; 8 | 151; 96 |
| Through a pool of 8 | 7,500; 9,800 | 84; 59 | 44; 35 | 50; 37 | 26; 19 | 203; 149 |

Over twelve such rounds with the default pool, a pooled write cost 0.86 to 1.17 times a direct one at the same rate. A server that is flat out simply does each write more cheaply. A profile
showed the same functions in both, with hash lookups and allocations taking two to three times as long for each write, and as many context switches, 1.2 a write. We take that for cold caches.
The sender, too, sends more at once when it is behind.

So what the pool loses is peak rate, about half on two cores. A connection idles while its look runs, and the pool's thread is two thirds busy at 10,000 to 15,000 writes a second, with nothing
in its profile above the kernel's sends. Lending fewer connections does warm the backends, but it makes the batches smaller, and the seals and looks then cost more than was saved. Having the stream's reader
pause from 3,000 commits a second, and not from 15,000, saved about 3 µs, and would delay every seal. Neither was kept. Against direct writes flat out, the target of 1.3 is still missed.

Lending the connection that was used last, and not the one idle longest, was tried at 3,000 writes a second. Backends took 137 to 156 µs a write with it and 140 to 168 without, so it was dropped. At that rate nearly every write has its own
look, and every few their own seal. With overlapping heartbeats those cost 55 and 110 µs a write, and the whole was 1.1 to 1.6 times a direct write at the same rate. All these figures count a heartbeat as a write, which flatters the
pool by a few percent when it is busy, and by about 15% at 3,000 a second.

## Every microsecond, once more

With overlapping heartbeats, we read each process's time again, on one machine whose direct writes ranged from 78 to 170 µs over the hour. Each row is the middle of three rounds. The self-check and all other processes came to under 1 µs.

| µs a write | writes a second | backends | WAL sender | heartbeats | looks | all | against direct |
|---|---|---|---|---|---|---|---|
| Direct | 16,300 | 104 | 16 | 1 | | 124 | |
| Through the pool | 8,500 | 147 | 32 | 32 | 11 | 213 | 1.72 |
| Direct, later | 23,600 | 67 | 15 | 1 | | 85 | |
| **No seal for each write of a login that reads nothing** | 11,500 | 107 | 30 | 8 | 8 | 153 | 1.79 |
| That, with a pool of 24 | 4,400 | 142 | 43 | 25 | 21 | 230 | 1.72 |
| That, with a pool of 12 | 4,700 | 107 | 42 | 20 | 25 | 207 | 2.26 |
| That, with the stream's reader pausing from 3,000 commits a second | 6,500 | 179 | 32 | 22 | 16 | 233 | 1.56 |

| at 3,000 writes a second | backends | WAL sender | heartbeats | looks | all | against direct |
|---|---|---|---|---|---|---|
| Direct | 191 to 209 | 76 to 83 | 16 | | 313 to 336 | |
| Through the pool | 197 | 87 | 136 | 80 | 481 | 1.43 |
| **No seal for each write of a login that reads nothing** | 167 | 78 | 35 | 80 | 365 | 1.17, 1.17 and 1.11 |

So heartbeats had doubled, to 500 a second. They are for reads that wait for a write, so a login for which its node has answered no read in the last second now shares one every 10 ms. That covers a batch job, and the writers at home in our
benchmarks. An application that also reads gains nothing by it. Its first read after such a spell may wait 10 ms longer.

A heartbeat's statements took about 300 µs when run again and again: 135 for the small catalogs, 70 for the locks, and the rest in pieces. Two catalogs of text search, which have a wire, could go for 40 µs. But the wire trips only just after a change is visible, so they stay.

Flat out, none of this shows in the ratio. With no heartbeat and no look at all it would still be about 1.6, because the same backends and sender do the same work at half the rate, and `perf` again showed the same functions in the same shares. The pause
in the stream's reader was one run, on a slow spell of the machine that hurt direct writes more; it would delay every seal, and was not kept.

Five later runs of 400 pooled connections against 32 direct ones gave 1.73, 1.57, 1.58, 1.88 and 1.57 times.

What could reach 1.3 is to send many sessions' writes down one connection in one round trip, as [convoys](convoys.md) do for reads. But a write that waits for a lock would hold up strangers' writes, each would wait for its own sync, and
a trigger made a moment before could leave its state to the next session. We did not build it.

## `COPY` with a message for each row

Each message became a segment of the tunnel, and 20,000 rows took 16 s. Joining rows in the router would have
helped only with those that had arrived together. A pipe now joins whatever follows 16 writes without an
answer, for up to 2 ms, which leaves a conversation alone and also serves long pipelines. The same rows then
took about half a second at 80 ms, on a busy machine.
