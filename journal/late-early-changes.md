# Why a reply overtakes its early changes, and the main job's stall

## The problem

With [the early changes](early-changes.md) the main job had a p99 of 3.7 to 5.0 ms against a goal of 2. About one run in
four also stalled, with 2 to 5% of its reads waiting for up to 0.6 s. We had only guesses at both.

All processes of a development cluster share one monotonic clock. So a throw-away probe noted the time at each stage,
with the transaction's id, and a script joined the notes of all processes. It also took the stack of any task that ran
for over 1 ms. All figures here include the probe. They are of the main job on an otherwise idle machine of 32 AMD EPYC
cores under Linux 6.18, unless they say otherwise.

## Where a frame's time goes

These are three runs before any change, in ms. The link's 75 ms are left out.

| Stage | p50 | p90 | p99 |
|---|---|---|---|
| From the gateway's having the commit to the stream's thread | 0.1 | 0.6 | 2.3 to 2.7 |
| Making the frame | 0.1 | 0.2 | 0.5 to 0.6 |
| To home's own thread, with the pacing | 0.1 | 0.3 | 1.2 to 2.2 |
| To the QUIC thread | 0.1 | 0.3 to 0.4 | 1.9 to 2.3 |
| The link, with the repair of loss | 0.3 to 0.4 | 0.7 to 0.8 | 2.5 to 2.6 |
| To the relay's thread | 0.1 | 0.3 to 0.4 | 1.6 to 2.1 |
| To the last cache | 0.2 | 0.5 to 0.7 | 2.2 to 3.0 |
| **The frame, after its reply** | -0.6 to -0.9 | 0.4 to 0.7 | 2.8 to 3.3 |
| **The seal, after the reply** | 1.9 to 2.0 | 4.6 to 4.8 | 8.5 to 9.3 |

No stage is slow. The frame has a lead of about 0.8 ms, which the gateway's look gives it. But *every* hand-over between
threads takes about 2 ms once in a hundred times, whatever the threads do, and the frame has seven.

A cache's reads wait for as long as any of its role's frames is late. So the share that waits is the cache's rate of
writes times the mean lateness. That is 333 a second times about 0.13 ms, or 4%, and we counted 4 to 5%. The few long
delays matter far more than the many short ones. Of 40,000 reads a second, 510 to 670 waited over 2 ms for their role's
token, 100 for their own session's, and 17 for the seal of a write that touched them. A p99 of 2 ms allows 400 in all,
and the generator's own wake-ups and the loops' take some of those.

## Why a hand-over takes 2 ms

Half of the cores were idle, and in the calmest runs the host took under 1 s from the whole machine. A small C program
then passed a message along four threads every 0.6 ms, beside four that computed for half of the time. Messages merge
when a thread is over 0.6 ms late, so the share that merged is the measure. These are two runs each.

| Turns of the long workers, and of the passers | Merged |
|---|---|
| Both Linux's default | 14 to 15% |
| Both 200 µs | 4 to 5% |
| The default, and 200 µs | 0.7 to 0.9% |
| No long workers | 0.1% |

So this kernel wakes a thread on a busy core although 28 are idle, and only a *shorter* turn takes that core before the
next tick, which is up to 4 ms away. With forty more threads that woke often, the effect nearly vanished. Six Intel cores
under Linux 7.3 showed none of it. We did not find out why the idle cores are passed over.

[Our threads had short turns](tail.md), but the compiler had the same as the loops. PostgreSQL's WAL sender, the emulated
link and the generator have the default, and are not a node's to change.

## What we changed

1. **The early changes use the thread that takes the replies** (`EarlyRelay`). The log's thread sweeps dead results for
   several milliseconds at a time, and on the relay that held up the whole site. A thread of their own would have ended
   that too. But a late wake-up of a *shared* thread delays the reply as well, and then nobody waits. That thread wakes the
   loops itself (`EarlyWait`). Home's pacing saves up four intervals, so a modest burst waits for no timer.
2. **After a first `40001`, only reads of that row go home.** Nearly all reads that left the site were the two fresh ones
   after a refusal, of other rows. The read now runs in the site first, and goes home if the log shows that the refused
   row has been in its ranges. We first meant to compare the query's text and values, but a retry may read the row in
   another way, and is promised a fresh read. After a second refusal in a row any read of the table goes home, as before.
   So do kept answers and the standby's.
3. **Three lengths of turn:** 100 µs for the threads that pass messages on, 200 for loops, and 400 for the compiler.
4. **Kept answers and descriptions pass early.** Each had waited for a seal after every write of its role. The early
   changes are a `RecentChanges`, so the same check serves. The main job has no such reads, and we did not time this.

Each pair of rows is three runs of each build in turn. The first two changes were timed together, but the first cannot
move the last column, and the second sends too few reads to move the p99. Other work lies between the two pairs.

| Build | p99, ms | Over 5 ms, % | Waits over 2 ms for the role, a second | Own write, p99 | Left the site, % |
|---|---|---|---|---|---|
| Before | 3.79, 4.05, 14.5 | 0.52, 0.52, 2.2 | 512, 655, 665 | 9.2, 10.2, 14.3 | 0.026, 0.025, 0.017 |
| With 1, 2 and 4 | 3.49, 3.60, 3.28 | 0.30, 0.36, 0.23 | 358, 457, 332 | 9.0, 7.9, 9.1 | 0.005, 0.005, 0.004 |
| Before 3 | 3.47, 3.50, 3.26 | 0.34, 0.35, 0.24 | 433, 327, 311 | 9.7, 8.6, 10.2 | 0.006, 0.004, 0.006 |
| With 3 | 3.09, 3.23, 3.22 | 0.19, 0.25, 0.29 | 284, 343, 287 | 7.9, 9.7, 8.3 | 0.005, 0.003, 0.005 |

The gain of the third is no larger than the spread, and the host took more from two of the runs without it. No answer was
wrong. The median write of one price took 155.7 ms in the last three runs. **The goals of 2 ms, and of 3 ms for a read of
its own write, are missed.** We did not time a site of 150 caches. Each still sends a frame to at most six others.

## What the trace ruled out

We built none of these.

| Idea | Why not |
|---|---|
| Carry the frames with the reply | At the p99 a frame is 1.8 to 2.3 ms late before it leaves home, against 2.6 to 3.1 at the cache. So most would stay, and only the leader's gateway has frames. |
| Repeat the last frame in each packet | At 1,700 frames a second a spare already rides in one of the next packets. The link's p99 is hardly worse than any other stage's. |
| Send from the stream's thread | It saves one hand-over of seven. But the frame must bear the epoch of its own tenure, which the order of tasks on home's thread ensures now. |
| Send hurried seals closer than 2 ms apart | That wait is 0.1 ms at the median and 2 at the p99. The heartbeat's commit and its way back take 1 and 7, and the store 1 and 4. |

A read of its own write therefore needs answers from the early rows, and even then has the frame's p99 of 2.4 to 2.7 ms.
Reads of the clock still wait for the seal, since a time from a frame could be later than the next seal's. So does the standby.

## The stall

**Our guess was wrong.** On six cores at 3,000 reads and 250 writes a second, the p99 of the second with an `ANALYZE` was
20 ms, with a `VACUUM` 9, a checkpoint 14, a temporary table 35 and a `GRANT` 60. The twelve runs above had no change of
the catalog while they were traced. We did not force a burst of loss. There are two other causes, and neither is mended.

**The end of the cold start.** One of the twelve runs stalled, and it did so in its first timed second. The benchmark ends
its warm-up once reads have stayed in the site for 10 s, which is after 15 s. But a cold site's backlog lasts long after
its reads are local. This is each second's p99 in a later run, in ms:

    995 1941 2867 3670 4620 4620 4718 4587 4358 4079 3489 2752 1679 647 5

In all six runs that printed this, the last second of the backlog was the 12th to the 14th. One that lasts a little longer
puts a few percent of the timed reads at up to 0.6 s, which is what we had seen. We left the benchmark as it is, since a
longer warm-up would only hide a backlog that should not be there.

**A slow sync of PostgreSQL's WAL.** On the six cores, PostgreSQL once streamed and confirmed no commit for 153 ms, while
our threads ran on time. We take that for a slow sync, perhaps of what the `ANALYZE` had left. All the role's reads waited it out. A write that commits nothing
is still answered meanwhile, and has no commit whose position could be the role's floor. It gives the end of the WAL, with
others' unsynced commits below it. A read that is passed through gives the same.

| Option | Against it |
|---|---|
| Give the synced position | An asynchronous commit is visible before its sync, and nothing says whether there is one. |
| Hold such a reply until the log comes, [as an error is held](cost-of-an-error.md) | It is the likely cure. But home must first prove that no transaction of the group has committed, or a confirmation would wait for the log. Not built. |
