# The cost of a write, and the gateway's threads

## The problem

Two home nodes of three have to carry 30,000 writes a second, so each needs 15,000, and PostgreSQL should pay at most 1.3
times what a direct write costs it. The gateway had one thread. On quiet cores that thread was full at 7,800 to 9,100
writes a second, with 25 of 32 cores idle.

## How it was measured

`pgbench` sent prepared updates of one row, with skewed keys among a million, from 900 connections to one cache 20 ms
from one home node. PostgreSQL 15 had `fsync` off and gave the pool 100 connections. All ran on one virtual machine with
32 cores of an AMD EPYC. Each figure is the range of three alternating runs, of 3 s each after a warm-up, and each run
checked that the table's sum had risen by the number of confirmed writes. Processor time comes from `/proc`. The direct
writes came at 15,000 a second from 32 connections, with the mirror following them too. No session read, so no write had
a probe.

Commit 7b6818e4 has all the variants below behind switches, so that one process could run them in turn. They were measured
with that change on top of 3e680b5e.

## The roofline

A held commit takes two round trips to PostgreSQL, so a write needs two sends and two receives.

| Stage | µs a write | Its limit, a second |
|---|---|---|
| Those system calls, with Netty. On loopback a send also delivers the packet and wakes the backend | 61 to 66 | 16,000 for each loop |
| The gateway's own logic | 61 to 71 | 16,000, on its one thread |
| Home's QUIC thread | 32 to 35 | 30,000 |
| The cache's QUIC thread | 37 to 42 | 25,000 for each cache |
| PostgreSQL's sender | 37 to 41 | 25,000 at that cost, which falls as it batches |

The first two rows shared a thread. So even logic that cost nothing would have only just reached the target.

## What each change gave by itself

| | Writes a second | The pool's thread, µs | PostgreSQL, µs |
|---|---|---|---|
| Direct | | | 189 to 216 |
| 42bafc94 | 7,800 to 9,100 | 103 to 120 | 266 to 291 |
| Less work in Java | 7,300 to 8,700 | 107 to 127 | 263 to 290 |
| That, and [the commit's id](naming-a-commit.md) | 7,100 to 8,600 | 109 to 131 | 294 to 316 |
| Both, and 1 ms between looks | 7,100 to 8,400 | 111 to 132 | 289 to 309 |
| **Both, and the sockets on two other loops** | 14,100 to 14,600 | 63 to 65 | 298 to 306 |

- **Less work in Java gained nothing that we could measure.** Two searches by pattern for rare words, and a pass over all
  idle connections, took 11% of the thread's samples and now take about 4%. The runs differ by more than that. What is
  left is flat: working out a text's consequences takes a tenth, reading the clock 6%, and nothing else over 4%. A
  statement with literals costs about a sixth more than a prepared one, on busy cores.
- **The commit's id costs PostgreSQL 25 to 31 µs.** We had guessed 10 to 15.
- **Pacing the looks gained nothing.** We had guessed that looks, one after another, keep a backend busy. But a full
  thread starts few of them, and each serves many writes. It may pay at a few thousand writes a second, which we did not
  measure.
- **An insert that draws from a sequence costs more,** since the next session on its connection has the last value read
  and the sequences discarded. Those were two queries and are now one. On one thread that raised 4,900 to 5,800 inserts a
  second to 5,600 to 6,800, and cut PostgreSQL's cost from 486 to 570 µs to 435 to 464.

## The options for more threads

| option | against it |
|---|---|
| A whole gateway for each core | Each needs five connections of its own and takes its own looks, and a share of the budget gets too small for its reserves. Doubts would cross between them only as fast as between nodes. Not built. |
| Sessions on many loops, and the pool under a lock | The queue, the catalog's graph, the tokens and the doubts all have one owner, and the simulator would not run the interleavings. Not built. |
| **One thread for all decisions, and other loops for the sockets** | Chosen. It ends at about 16,000 a second. |

A connection logs in on the pool's thread and then moves to a loop, which also does its TLS. Its handler only passes bytes
and events back, in order, and stops reading while 128 KB wait. The simulator leaves its sockets where they are, and runs
all the rest.

The promises do not rest on when a send happens. A write that the loop sends late is like one that lay in the network: it
has no commit behind it, and its process is in doubt until it has gone. A reset goes through the same queue as the sends.
What did need care was every call on a socket from the pool's thread, since the loop can now close it in between.

Waking the loops takes 1% of the pool's thread, so we did not batch that.

## The same on the whole of that day's work

The runs above had none of the work that landed beside this one, such as the early changes. We ran again on d5e041ad,
and on c4e8608e, which lacks only the sockets' loops. The first pair of runs lost much time to the host.

| | c4e8608e | d5e041ad |
|---|---|---|
| Writes a second, as fast as it goes | 5,300, 5,000, 4,200 | 5,600, 5,300, 7,600 |
| The same when 12,000 are offered | 2,900, 6,200, 3,800 | 2,900, 6,200, 6,000 |
| The pool's thread, µs, as fast as it goes | 148, 138, 125 | 82, 64, 65 |
| The pool's thread and the sockets' loops at 1,000 a second, µs | 246, 232, 228 | 398, 325, 317 |
| Mean latency at 1,000 a second, ms | 26, 32, 24 | 27, 34, 32 |

The loops still halve the thread's cost under load, and cost about 90 µs more for each write at a low rate, where every
handover wakes a thread. But **something else now limits both, well below the 8,000 that one thread carried.** The pool's
thread was busy for a third to a half of the time. On five busy cores the same code carried 6,100 to 8,400, with all the
cores full.

We did not find the cause. The one clue is that home's QUIC thread now takes about 0.3 of a core whatever the rate of
writes, where it took 0.06 beside 15,000 direct ones. That fits early changes leaving every 200 µs, which idle cores allow
and busy ones do not. So we suspect the link: the emulator's one thread, or QUIC's window. The next run should show the
emulator's processor time, the link's round trip and `tidemark_pool_waiting`, and try a longer interval between early
frames.

That guess was wrong: with no early frames at all it carried 5,300. The cause was
[a queue in the cache that lost its bound](early-changes.md#a-bound-that-did-not-hold). Without it, two runs side by side on
ten cores each carried 13,460 and 13,470 a second.

## What is missed, and what is next

- **PostgreSQL pays about 1.5 times a direct write, and not 1.3.** Without the commit's id it is 1.35 to 1.4. The rest is
  the second round trip, the looks and 100 backends in the place of 32, which we did not tell apart. Asking for the id only
  for roles that read at their site would spare a pure writer that part.
- **An insert with a sequence costs over twice a direct one.** Most of the excess is the `DO` block that reads the last
  value, since only an error says that there is none.
- **After that limit, the next is the pool's thread again.** The largest step would be to keep what is known of a prepared
  statement, its verb, consequences and shared name, where today each write works them out from its text.
