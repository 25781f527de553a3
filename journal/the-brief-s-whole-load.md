# The brief's whole load

## The questions for more machines

One machine of 32 cores is full at 40,000 reads and 1,000 writes a second through three caches, with PostgreSQL, home and
the generator beside them. The brief has 30 times that, and [the last runs at full size](surviving-full-size.md) had only
one busy site, with all but 330 writes a second made at home. So only more machines can say:

1. With five busy sites, and a third of the commits made through them by one role with no tokens, do the early changes
   still keep reads from waiting? Where does the time go?
2. Does a site of 150 caches that hold rows work, and what does its relay cost?
3. What do the brief's three failures and the death of a machine cost at that load?
4. What gives way first at twice the reads, and at twice the commits?

The smallest cluster is PostgreSQL, three home nodes and one machine for home's writers, and eight machines for each site,
since earlier runs filled six. That is 45 machines of eight cores. The sites' machines are added only when the mirror
has its copy, and serve again as the one site of 150 caches.

## The short answer

Five sites read 1.2M times a second, and none of 890M judged answers was wrong. **Every target for speed was missed, and
under failures a fifth of the reads failed.** The chief cause is one coupling. A role that writes all the time has its
reads wait for the early changes, so every reader at every site waits whenever the leader's machine or its stream is late.

## The rig, and how it falls short of the brief

The machines were virtual, 2 to 3 ms apart when idle, and sent through a tunnel that takes most of a core at 50,000 packets
a second. Packets could have 60,000 bytes. Sites were 80 to 250 ms away with 1% loss. There were 133M rows, TLS, skewed
traffic, one role and no tokens. Each site's machine ran a cache of 14 GB, and a generator with its checker and 900
connections to that cache alone. Every figure is one run, and we changed the build between runs.

- **9,000 commits a second, and not 30,000.** This PostgreSQL 18 made at most 17,000.
- **2,000 of them went through the sites, and not 10,000.** Those waited for the disk. Home's own did not, and changed one
  row each. `full_page_writes` and autovacuum were off.
- **The hosts took cores away.** One home machine lost 1 to 4 of its 8 all through, and it was the one that took over
  each time that we killed the leader. An idle echo on loopback had a p99 of 0.2 to 105 ms, and over 4 ms on a quarter of the machines.
- A generator could not leave its dead cache, so we have no figure for the death of a site's machine.

## Where the time goes

This is a calm stretch of 104 s on 2248157d, with answers checked. A machine's p99 is that of its median second. The limit
is a loopback echo in C, 1,000 times a second on each machine during the same seconds.

| | Typical, ms | p99 on half of the machines | On 90% | On the last |
|---|---|---|---|---|
| The limit: an echo | 0.13 | 2.8 | 5.4 | 8.4 |
| A read | 0.44 to 0.80, by site | 20 | 35 | 1,274 |

| Of a machine's 8 cores | Computing | In the kernel, mostly sending | On disk | Taken by the host | Idle | Threads waiting for a core |
|---|---|---|---|---|---|---|
| A site's, at the median | 3.3 | 1.6 | 0.0 | 0.5 | 2.5 | 3.0 |
| The leader | 1.8 | 2.0 | 0.0 | 1.1 | 2.9 | 1.3 |
| PostgreSQL | 1.9 | 2.6 | 0.2 | 0.4 | 2.8 | 4.6 |

- **A read mostly waits.** It spent 1.5 ms in its cache on average, and computed for 80 µs of that. 92% of reads met a
  token ahead of the log and passed by the early changes, and 1.2% were touched and waited for the seal. A reply goes from
  PostgreSQL through a gateway to its cache. Its changes go through the sender, the leader and the relay, which is one more
  hop and three more queues.
- **A cache took 3.0 cores** for 30,000 reads a second, so a site needs 24. We did not run a standby beside it. In a profile of the
  build before, sending was 17% of the loops' time, polling 15%, running queries 20% and resolving reads for the check of
  saves 5%. A bare exchange costs 9 µs on our own machine.
- **The leader's busiest thread is QUIC's,** at 0.74 of a core for 27,000 packets a second. Its profile is flat, so only
  fewer packets will help. PostgreSQL sent 52,000, about five for each commit.
- **Why the last were last.** The last machine had 0.3 cores idle and little taken, so its processor was simply slower. The one before it
  lost 1.4 cores to its host. A machine that falls behind stays there for long, since it has only a quarter to spare.

The first copy took 540 s, or 33 MB/s, with half of the leader's cores taken. With 8 µs of processor time for each row, eight
whole cores could do about 130 MB/s.

## What broke, and what we changed

### 1. The stream's fixed buffer starved it

The first run lost all five sites for good at 12,000 commits a second, with the sender and the leader both mostly idle. We had
[fixed the stream's buffer at 64 KB](full-size-in-front.md#1-three-packets-for-each-commit), so that a full window makes PostgreSQL's kernel join packets. That carries 20 MB/s at a
calm 3 ms. But under load the round trip grew to 20 ms and more, and the debug notices have since doubled the bytes of a commit.

We did not sample that run's socket. We did in the later ones, which took three tries.

| Option | Result |
|---|---|
| 128 KB for each millisecond of the calm round trip | No collapse at 17,000 commits. But filling so large a buffer delayed the stream by 60 ms, and **that is now every reader's wait:** a p99 of 120 ms at a tenth of the reads. |
| 64 KB for each millisecond | We thought it a fair middle, and it was wrong. With the starved machine leading, the window limited the stream for 45% of the time, and it fell 68 MB behind. 68M reads got `53000` in five minutes. |
| Grow the buffer when the window is the limit | Reasoned. A kernel before 6.10 may not widen the window again, and a size set before connecting is capped far below what the kernel would choose. |
| **A fixed buffer only within 2 ms, and otherwise the kernel's** | Built. In the same failures, with the same machine leading, the window limited it for 3.6% of the time, it was at most 2 MB behind in our samples, and 137,000 reads got `53000` in 160 s. |

The cost is that a server beyond 2 ms gets no joining. Its sender took 0.3 of a core at 10,000 commits a second, so it may not
reach 30,000. We could not try that.

`FloodDelay` also began at any hiccup of 8 ms, and then held the stream for 3 s. It now begins only once the sender is further
behind than the delay would put it, counts the notices' bytes, and does not begin if it could not fill the buffer. We have no
figure for that by itself, nor for 30,000 commits on loopback after it.

### 2. Early frames filled the leader's QUIC thread

A frame left every 200 µs for each of five sites, with a copy. The sites now share that pace. At 9,000 commits a second the leader went
from 39,000 packets and 0.92 of a core to 27,000 and 0.75. The earlier run also had more of the writes on the leader, and another
build, so this overstates the gain.

### 3. Not mended

- **A pool of 120 carried 2,300 writes a second,** since a loan took 50 ms on these machines. Then 12,000 writes queued at each gateway
  for 16 s, and held the applications' connections. A pool of 330 ended that.
- **The slowest gateway gets the most writes.** In two runs one gateway had 113 or 158 loans a second while a struggling one had 1,200 or
  1,900. We believe that the application's pool does this: it lends the connection that came back last, and after a stall that is
  the slow gateway's. Sessions keep to their gateways, so nothing corrects it. We did not prove it.
- **A starved leader keeps the lead,** beside two followers of which one is mostly idle. Its round trip to PostgreSQL was 35 to 55 ms. Then
  every read waited about 50 ms, and 900 connections carry only 18,000 such reads a second of the 30,000 that were due.

## Failures

| Event | Build | Reads | Failed | The median second's p99 |
|---|---|---|---|---|
| Calm | 2248157d | 125M | 248 statements, the usual rate of `40001` | 36 to 61 ms at four sites, and 1.2 s at the one with the slow machine |
| The leader is killed: the next 36 s | e2529293 | 43M | 172,000 | 1 to 4.9 s |
| The same: the next 63 s | 2248157d | 75M | 13M | 3.8 to 5.1 s |
| The brief's three failures, for 120 s | e2529293 | 145M | 22M, and 95M of the next 179M, as the bulk updates went on | 3.6 to 5.2 s |
| The same | 2248157d | 142M | 30M | 5.2 s |

A new leader followed PostgreSQL 0.6 s after it was chosen, in the run whose log we read, where it used to take 1.5 s. What followed was the
starved machine's doing, so these rows measure a bad leader more than the loss of one. On the later build over 99% of the
failures were reads for which the generator had no free connection within 5 s.

Of all runs' answers 890M were judged and right. Another 6M were in doubt, and the checkers skipped 127M when they fell behind.

`tidemark.reply_wait = 50ms` did not save the starved leader's sites: their p99 was 150 to 1,000 ms, with no failed read. With a
better leader and a tenth of the reads it gave 2 to 37 ms, and reads spent 0.7 ms in the cache. The run that was to go beside that one was spoiled by
stalls of seconds that we could not explain, so this settles nothing.

## One site of 150 caches

The same 40 machines ran 150 caches of 4 GB with two loops each, 250 ms from home. They read 240,000 times a second and made 2,000 of 9,000
commits. A tenth of the reads went to a neighbour. Answers were not checked.

| | Median, ms | The median second's p99, ms | Failed |
|---|---|---|---|
| From empty, under a load that rose for 90 s, for 170 s | | 2,300 to 4,000 | 324,000 of 24M |
| Calm, for 35 s | 1.2 | 78 | 41 statements |
| 15 caches are stopped and started, 4 s apart, with no warning to their generators | 2.6 | 425 | 37,500 of 17M |

The site was 99% local after 121 s. While the caches started, relay duty changed hands some 36 times. Following the log, with the disk and the
neighbours' messages, took 0.32 of a core for each cache, where the goal is 0.2 at three times the commits. Nothing that we counted grew with the
square of the site. A cache sent and got about 2,000 messages a second, and the busiest machine sent 25,000 packets.

## Twice the load

- **Twice the reads:** the sites' cores give way. They served about 500,000 a second each with 1.3 cores idle and 7.6 threads waiting, behind a queue of 3 to
  4 s. 6% of the reads failed in 22 s. The loops' cost fell to about 53 µs a read, so there is no cliff in the cache itself.
- **Twice the commits:** PostgreSQL gives way, at 17,000, with 19 processes waiting for a core. The mirror kept up, 70 ms behind.

## What stands in the way

1. Readers wait for the slowest of three more queues than the reply has. Either the reply must carry its changes, which needs the stream on every
   gateway, or a reply must wait for them by default, which the brief forbids.
2. The lead should leave a machine that is starved while another is not, and yet load alone must not move it again and again.
3. Five packets for each commit, and three or more for each message between sites.
4. A p99 of 2 ms cannot be judged on machines whose echo has 2.8.

All this took 484 core-hours.
