# Changing the leader before the sites' proofs run out

## The problem

[At full size](full-size-in-front.md) a new leader made its first seal 2.7 s after the old one was killed, and 150,000 reads failed. A restart of PostgreSQL was [as slow](resuming-the-mirror.md).

We printed the time of each step, on a machine that ran two clusters and nothing else. PostgreSQL and three home nodes had two cores each, and two caches 250 ms away shared four with their clients.
There were 12,000 direct commits a second, and 2,000 writes and 3,000 reads through the caches. Each cluster had PostgreSQL restarted, and then its leader killed.

## Where the time went

These are the ranges of three runs, in milliseconds.

| step | leader killed | PostgreSQL has returned |
|---|---|---|
| Noticing, and the election | 160 to 170 | |
| Connecting, the slot and the offset | 150 to 290 | 20 to 100 |
| Opening the stream | 80 to 110 | 50 to 270 |
| The heartbeats' two connections | 70 to 100 | 120 to 730 |
| Reading and judging the catalog | 380 to 540 | 820 to 1,550 |
| The first heartbeat, and what is left of decoding again | 50 to 150 | 40 to 390 |
| Taking in the backlog | 160 to 230 | 140 to 450 |
| Sealing it | 680 to 1,040 | 170 to 260 |
| **The first seal** | **1,900 to 2,450** | **2,190 to 2,420** |
| Storing it, and a proof's way to the site | 360 to 880 | 480 to 1,000 |
| **The greatest age of the site's newest proof** | **2,670 to 3,520** | **3,720 to 4,300** |

The slot was free at once, and the sites were already probing the new leader. Decoding again mostly ended before the catalog had been read.

### The floor

The last proof's probe left about 0.17 s before the death, and the next needs 0.125 s to come, so home has about 1.67 s. The first heartbeat has to follow the catalog's reading, at some time *h*, and its seal holds all that was written until then.
On two cores, taking in and sealing that backlog took about as long as it had taken to write. So the first proof leaves at about 2*h*, and every millisecond before the heartbeat counts twice.
A follower with its connections and catalog at hand would have an *h* of about 0.25 s, and its sites a proof of 0.9 s at worst. A dead machine closes no sockets and is noticed only after 0.6 s, which would make that 1.8 s. We did not measure that case.

## What each change gained

Each row adds to the one before it. The figures are seconds to the first seal, one for each run.

| | leader killed | PostgreSQL has returned | the step itself |
|---|---|---|---|
| Before | 1.9, 2.1, 2.4 | 2.2, 2.4, 2.4 | |
| Followers read and judge the catalog once beforehand | 1.5, 1.7 | 1.7, 2.4 | From leading to the heartbeat, 0.60 and 0.77 s against 0.89 to 1.02 |
| The heartbeats connect while the catalog is read | 1.8, 2.0 | 2.3, 2.5 | Their wait fell to 10 to 30 ms, but the reading grew, since cores were short. **No gain shows in the sum.** |
| `Keeper` starts 1.5 s later (not kept) | 1.0, 1.9 | 1.7, 2.2 | The reading took 170 to 330 ms, against 330 to 350. |
| For 0.8 s after an outage, a gateway dials once in 0.1 s | 1.3, 1.3, 1.4 | 1.1, 1.7, 2.8 | After a restart the catalog was read by 0.4 to 0.6 s, against 0.8 to 2.0. |

The last row does nothing for a killed leader, so the spread of those five runs is noise. A second series, without the late `Keeper`, had 1.1, 1.1, 1.3, 1.5 and 1.8 s, and proofs of 1.6 to 2.4 s at their oldest.
The delay may still be worth 0.1 s. Its price is that a table which refuses updates is unpublished later.

### Easing the pool in

Three gateways each dialled eight at a time, until a hundred new processes stood between the mirror and two cores. With 0.8 s of easing, that flood met the WAL sender instead, which then took up to 1.1 s over the backlog.
In five runs each, 0.8 s gave a first seal after 0.6 to 1.7 s, and 1.6 s one after 0.8 to 1.5 s. Reads failed in three runs of the first and none of the second, though probably for the causes below. We kept 1.6 s.
A login that has no connection is not held back, since nobody else's can serve it. The cost is that many long transactions of one login start up to 1.6 s later.

### Rehearsing seals did not pay

A cold seal took about 60 µs a commit, and a warm one 30. So followers worked out seals of made-up changes to their stored rows, after every restart of a busy server (a07c6008).
Looking up old rows and packing the batch then took 27 to 37 µs a commit, against 30 to 43, which is about 60 ms. But a rehearsal took 0.6 to 1.2 s. By chance it began just as the leader was killed in two runs of five, which had their first seals after 2.1 and 2.3 s, and 956 and 511 failed reads.
We took it out (a6700dea). The catalog's rehearsal stays, once in a process, after it has applied 50,000 commits.

## Reads that failed although the proof came in time

- **A new catalog sent every waiting read to PostgreSQL.** In some runs exactly 1,500 reads left the site, one for each connection, and up to 1,429 were refused. We first blamed a spent respite. Printing each departure's reason gave "the schema has just changed".
  A restart brings a new catalog, and the waiting reads were answered under it before the cache's own log had reached it. That did not count as falling back, so the [respite](bug-short-stall-refused-reads.md) did not pace them. Now it does.
  On a busy machine, 11, 12 and 10 reads then left in three restarts, against 1,366 to 1,500 in four. No test of the suite covers this.
- **Brief needs used the respite up.** It ran for 4 s from any need, and came again only after 5 s with none, so a site that needed it for a moment every few seconds never had one. It is now charged only while needs are under a second apart, and longer lulls give time back.
  We found this by reading, and only `UplinkTest` shows the gain. A cache that always has four reads at PostgreSQL still has no respite.
- **The log was lightened.** In 4 of 22 restarts the site left for half a minute. In the two whose logs we kept, `LogShaper` had taken the burst after the stall for a thin link. That is the choked leader's fault from the full-size run, and was mended with it.

## Where it stands

| | runs | failed reads | seconds until calm |
|---|---|---|---|
| Leader killed, before | 3 | 0, 0, 861 | 5 to 8 |
| Now | 4 | none | 6 to 8 |
| Now, while the host withheld cores | 2 | 0, 975 | 10, 11 |
| PostgreSQL restarted, before | 3 | 0, 248, 282 | 5 to 6 |
| Now | 9 | 272 in one | 3 to 5 |

The later kills were timed from the start of the command that kills, and the earlier ones from the signal. In one of the four, the watch ended too soon to show that the calm lasted.
Those runs were not traced. In the three traced restarts above, the first seal came after 0.53 to 0.60 s.

## What is left

- **None of this was measured at 30,000 commits a second.** The margin at 14,000 on two cores is about nothing: the proof is 1.6 to 2.4 s old, and the respite covers the rest. With a load average of 80, a new leader fell 5 s behind and 88,000 reads failed.
- The site is not calm sooner after a leader's death. Its reads of the written table begin to wait after about 0.6 s, we believe for writes that are in doubt, so their 3 s of patience start early.
- The first seal is one batch of 1 to 2 MB, whose stages cannot overlap. Sealing it in parts needs a proof that the catalog has not changed since the last leader's seal, and the traces of what came and went belong to one connection.
- Followers keep no connection or reading. That would save up to 0.5 s before the heartbeat, and much more with thousands of tables, for three more connections on each.

## A leader that freezes, and one that is only busy

A frozen leader closes no sockets. Reads at a site that writes were then slow for 2.3 to 2.6 s, and the aim was 1 s. Yet on starved cores the lead moved every 5 s, and a copy never ended, since each new leader began it again.
So the same wait, 0.6 s, was both too long and too short.

We printed the time of each step again, with three home nodes, two caches 150 ms away, and four busy cores for all. The first seal came at 1.0 to 1.6 s, but the reads recovered only 0.6 to 2 s after that.

| what we found | what was done |
|---|---|
| The silence took 0.6 s. | The wait follows recent silences, as below. |
| Ending the old leader's sender took 0.1 s, since `pg_terminate_backend` looks only that often whether its process has gone. | Home looks every 4 ms. From leading to the agreed offset took 100 to 110 ms on quiet cores. |
| The new leader rehearsed [a draft](drafts.md) as soon as it served a large table. That took a core-second, just then. | It waits 5 s. |
| Followers rehearsed the catalog only after 50,000 commits. | They do after 1,000. |
| Every waiting read went home, and was run there on cold code just after the first seal. The log's next frames left 0.4 s late. | Reads [wait in their site](behind-the-sender.md#what-was-changed) while home is behind. |
| The old leader woke, and ended its successor's stream, which cost another 0.4 s. It had read the others' messages from before they replaced it, and took those for a majority. | Before a leader takes the slot from another node, it waits for its followers' receipts of a new batch. |

We did not time each by itself. The first, second, fourth and last together, with the relays' longer leases, took the quiet figure from 2.3, 2.4 and 2.6 s to 1.8, 1.6 and 1.4. A killed leader gained nothing from them: 0.3 to 0.5 s before, and 0.4 to 0.7 after.
Its death takes 0.14 s to be noticed, we believe because the kernel frees its memory before it closes its sockets.

### The wait

| option | |
|---|---|
| A fixed 0.3 s | Not tried. It would move the lead still more often under load. |
| Ask PostgreSQL whether the slot still moves | Reasoned. The leader reports only four times a second, and a starved one that is storing a bulk commit does not move it either. |
| Three times the longest recent silence, up to 1 s | Written first. The starved leaders' silences were of up to 2 s. A longer wait was unsafe, because a leader that is cut off goes on alone after 1.5 s, and would fork. |
| The same up to 4 s, halving in 20 s. Each node tells the others its wait, and a leader allows that before it goes on alone. | On one core the lead moved four times in three minutes, against 13 in a minute before. The copy ended. But a bulk commit then took each new leader 12 s to reach, by when the wait had shrunk again. |
| **Up to 5 s, and shrinking by 50 ms in 2 s** | Built. |

One silence can at most double the wait, or a single real pause would slow the next replacement for minutes. Nodes start at 0.6 s, and reach 0.3 s after 12 s of calm.
The price is that a calm cluster changes its leader for a stall of 0.3 s, and that a leader which freezes just after an overload is replaced only after 5 s.

### Measured

The two builds ran in turn, three times each. PostgreSQL had two quiet cores, and three home nodes, two caches and the clients shared six. The figures are the seconds for which reads were slow or failed, with the failed reads in brackets. No answer was wrong.

| direct commits, reads and writes a second | the leader is | aim | 42bafc94 | 23a8c9fc |
|---|---|---|---|---|
| 1,000, 1,200 and 100 | frozen | 1 | 4.1 (170), 3.8, 2.6 | 1.0, 0.7, 0.8 |
| 6,000, 3,200 and 500 | frozen | 1 | 8.6 (542), 14.6 (2,963), 9.3 (1,318) | 13.3, 5.5, 9.0 (124) |
| The same | killed | 0.5 | 0.8, 2.0, 1.0 | 2.8, 1.4, 0.9 |

**The aims are missed under the heavier load,** where only the failures have become fewer. We have no trace of those runs. The count includes the time after the frozen node wakes and catches up, and noisy cores lengthen the wait by design.
Followers still keep no connection or catalog, and their first seal runs on cold code. On quiet cores those steps took 0.4 to 0.5 s of a first takeover.

With PostgreSQL, three home nodes and a cache on two cores, a copy, a bulk update and a comparison all ended, and the lead moved twice, in the first 20 s of 200. On one core it moved once in the three minutes after the start, and the copy ended.
**But there the bulk update was never stored.** Its batch took over 4 s, which the leader takes for a stalled log, so it began its own tenure again every 33 s. That limit should follow the load as the wait now does. Each of these is one run.
