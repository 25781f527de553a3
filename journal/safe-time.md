# Safe time, and freshness without clocks

## The problem

A cache may serve a read only if it knows two things: that it has seen every write up to some
timestamp, and that this timestamp is recent enough. The first is about the log. The second is about
real time, 250 ms from the only machine that issues timestamps, with clocks that may be minutes off.

## Closing timestamps

Every batch closes one timestamp for all 64 partitions, and a frame names the timestamp that it
continues from. The gap check is one comparison, and frames join by concatenation.

**Not built: 64 streams, each with its own sequence and heartbeat.** That is the literal reading of
"64 partitions". Reasoned, not measured: with one sequencer it gains nothing, multiplies idle traffic
by 64, and makes every cache merge streams to get commit order back, which held rows need. What the
partitions are for, that one may fail alone, is kept another way: a frame can withhold a partition's
rows and still carry their keys. Each partition then has its own watermark, which moves only over
rows that really came.

A by-product turned out to matter more than expected: **any timestamp is a valid place to cut the
log.** A cache can ask for a long gap in slices without knowing where frames end. Catch-up after a
10 s cut at 30,000 writes/s (simulated: 250 ms, 15 MB/s, 1% of messages lost; median of 10 seeds):

| Slices in flight | Healing to serving | A partition after 60 s of lag at 3,000 writes/s |
|---|---|---|
| 1 | 6,584 ms | 1,968 ms |
| 16 (chosen) | 1,496 ms | 966 ms |

The loser is `GapFiller.SLICES_IN_FLIGHT = 1`; the command is in [the figures of 0f23840](figures-0f23840.md#recovery-of-the-log), with `-Dloss=0.01`.

**A wrong guess.** The first version took replies to come in the order of their requests, and
restarted the timeout only of later ones. A test on a link 1.5 times the log's own rate showed
stretches being sent twice. Requests that leave together arrive in any order, so some waited behind
"later" ones and timed out while their reply was still queued. A reply now restarts the clock of
every request sent at about the same time, and silence repeats only the first.

**When to give up** is not measured in timestamps. "More than 30 s behind" was the first idea, and it
fails twice: a database that was down for a minute, or a clock set forward, makes one frame span
minutes, and losing that one frame would empty a site's caches. The rule is 20 s of steady fetching
that has not reached where the log stood when it began.

## Proving freshness

| Option | Why not |
|---|---|
| Compare the watermark with the cache's wall clock | Wrong by the clock's error, in the unsafe direction half the time. |
| Time since the last frame arrived | A frame that sat in a queue for 3 s looks new. |
| The leader answers a probe with its current timestamp | A deposed leader answers too. Planted as a bug; see [the simulator](simulator.md). |
| **The leader commits a batch after the probe arrives; the cache counts from when it sent the probe** | Chosen. It costs a share in a commit, 20 times a second a site. |

The floor is the *oldest* answer within the bound, not the newest. The newest is just as valid, but
it may be ahead of the frames received, and it would inflate every token so that the next read waits.

With 750 caches probing on their own, home would answer 7,500 probes a second. The relay merges
them, and each cache's own send time comes back to it in the answer, with a random id of the process,
since a restarted process has a new clock. The relay is trusted only to keep the order: heartbeat
first, probe after.

## Histories have no order

After a restore, timestamps cannot say which history is newer, as the operator chooses where the new
one starts. "Follow the answer to the later probe" is not enough: probe A can be delayed and answered
by the new history, while B, sent after it, was answered by the old one and arrives last. The rule is
stricter: another history is adopted only from a probe sent after the present one was *adopted*. It
needs no list of retired ids.

## What a lost message costs

A frame that is lost despite the transport's redundancy stops the log for a round trip. With 1% of
whole messages lost, simulated proof age rose from 410 ms to 680 (median; worst 940), and a slow
partition trailed by 606 ms instead of 347. With the relay also cut off from home it reached
2,140 ms in the worst of 10 seeds, so reads would have gone home for a moment. These margins rest on
the transport sending live messages more than once.
