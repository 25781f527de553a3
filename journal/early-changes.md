# Early changes: no read waits for a write that does not touch it

## The problem

A role's reads on a cache reflect all that home has told that role there. The reply to a write came 4 to 7 ms before the
seal that has it, so [every read waited](no-read-passes-a-write.md). At 1,000 writes a second the wait never lifted: the
median read took 5 ms and the p99 15, though only about one read in a thousand was touched by what it waited for. A seal
cannot come with the reply, since it needs a second sync of the WAL. The stream can.

## The design

- The leader makes a frame of each commit as the stream delivers it (`EarlyChanges`). It has the changed columns and the
  old and new key in every index, under the commit's own position. The stream's keepalives move it on between commits.
- The stream has no old values. They come from the store, under an overlay of what no seal has taken yet
  (`UnsealedRows`). This runs on the stream's own thread. On another thread the store could be *ahead* of it, and the old
  row would be the new one.
- Whatever is large, keyless or unreadable counts as a change of its whole table. After that the overlay knows only the
  rows written since, until the store has caught up. It must keep learning those, or under steady writes it never recovers.
- A cache keeps the frames in a second `RecentChanges`, so a result is checked by the same code as against the log. A read
  runs at the last seal, and stands at its token if the frames are whole up to there and none meets it.
- Nothing fetches a lost frame. The next seal closes the gap, and is there sooner than any repair.
- Home makes frames only while some site has been given a token in the last 10 s. A site that never writes pays nothing,
  and the first write after a quiet spell waits for the seal as before.
- The reply [names its transaction](naming-a-commit.md), so the role's floor is the commit's own position.

**The catalog.** We first designed a proof in the gateway's look: "unchanged since this position". It had a hole at equal
positions, which took three special cases to close, and it could not serve a carried token. Then
[the stream turned out to name every commit that changes the catalog](catalog-in-the-stream.md), and none of it was
built. Such a commit leaves a gap.

**Labels.** An early answer is right at exactly its token. A sealed answer had been labelled with any timestamp inside its
seal, so a session could have seen the whole seal on one cache, and be carried to the middle of it by another. Sealed
answers now get the end of their frame. We did not simply give them the newest frame's end, since a session's token would
then never allow a result that is being refilled. Every label is now exact, except inside a `REPEATABLE READ` transaction,
whose session gets the seal as the transaction ends. So `tidemark check` demands exactly the commits up to the label, and
its search for a fitting seal is deleted. That test of the judge was replaced by a stricter one.

Two tests demanded that another connection's token be at least the writer's token. It now need only cover the commit.
One writes through a `DO`, whose whole token still counts. The other compares with a position taken inside the write.

## What each part gains

These are single runs of 20 s of [the main job](../docs/performance.md#a-site-that-writes), on an otherwise idle machine.
Its host took 1 to 39 s of processor time from them, and the p99 follows that. The switches are in 17c33b5d. All rows have the faster seal.

| Variant | Median, ms | p99, ms | Taken by the host, s |
|---|---|---|---|
| No early changes | 3.86 | 30 (one stall) | 9 |
| Early changes, with the look's token as the floor | 0.47 | 7.2 | 7 |
| With the commit's own position | 0.28, 0.29 | 4.5, 4.7 | 1, 3 |
| Also with whole rows in the frames | 0.30, 0.32 | 5.3, 34 (one stall) | 2, 39 |
| Waiting on the session's loop, and only for the commit | 0.31, 0.31, 0.29 | 4.2, 5.2, 4.6 | 26, 9, 2 |
| Also giving the writer's session the commit's position | 0.28 | 4.1 | 1 |
| Heartbeats at least 5 ms apart | 0.29 | 5.4 | 13 |
| Both of the last two | 0.28 | 4.1 | 1 |
| Those, and no least interval between frames | 0.29 | 4.6 | 1 |

About 22,000 reads a second pass early, and 60 to 70 are touched. Whole rows let a filter excuse a change, but spared only
a tenth of those, so the frames carry keys alone. Waiting on the loop cut the waiting reads from 5,000 to 3,000 a second
(the first count was on a noisier host), and took 1,100 a second off the cache's one thread.

## Wrong guesses

- **That the touched reads would be the p99.** They are 0.2%. So we did not build answers from the early rows. The read
  of one's own write still waits for the seal, at a p99 of 8 to 10 ms against a goal of 3.
- **That the writer's own session was the p99,** since its token is the look's and one read in 40 follows a write on its
  connection. It is only 370 of the 3,000 waits. It is also unsound to lower that token: an open `REPEATABLE READ`
  transaction would take a commit that was in the WAL, but not yet visible, for one that it has.
- **That heartbeats kept the disk busy enough to matter.** A third as many saved PostgreSQL 0.2 cores, and doubled the
  median read of an own write.

## What the p99 is now

One write in six is confirmed before its frame has come. The frame is then late by under 0.25 ms in 28% of cases, up to
1 ms in 36%, up to 2 in 19%, and longer in 16%. All the role's reads wait meanwhile, which is 2,500 of the 3,000 waits a
second. We have not traced one such frame. The suspects are the lost packets, whose spares follow 0.5 to 2 ms later, and
the seven or eight threads that must wake on its way. On this virtual machine one wake-up in a hundred takes over 1 ms, as
the generator's own lateness shows.

Over half of those waits were for a *neighbour's* write, on which no promise rests. At 150 caches nearly all would be. So
since 95d1fd78 a notice binds only once the early changes have named its commit, or after 5 ms. Its one undisturbed run had a
p99 of 3.97 ms, against 4.2 to 5.2 before, which proves little. We have not measured how much more often a neighbour now
misses a write. The next steps are to trace late frames, to send them on the threads that the replies use, and to have
each frame repeat the one before. [The trace](late-early-changes.md) has since explained both this and the stall below.

## The main job

These are all the runs of the default, each on an otherwise idle machine of 32 cores, in front of PostgreSQL 15. They
span the day's changes, and did not alternate with 0.3.1 or 0.3.0, whose figures are from
[earlier runs](main-job-with-writes.md). No answer was wrong.

| Build | Taken by the host, s | Median, ms | p99, ms | p99.9, ms | Own write, p99 | Left the site | `40001` | Cores | Failed in the warm-up |
|---|---|---|---|---|---|---|---|---|---|
| First version | 1 | 0.28 | 4.5 | 7.9 | 9.2 | 0.022% | 95 | 6.0 | 14 |
| The same | 3 | 0.29 | 4.7 | 8.8 | 9.9 | 0.022% | 96 | 6.5 | 26 |
| With counters | 78 | 0.62 | 15 | 27 | 19 | 0.015% | 64 | 7.1 | 9 |
| Waiting on the loop | 26 | 0.31 | 4.2 | 8.3 | 7.8 | 0.020% | 95 | 6.1 | 861 |
| The same | 9 | 0.31 | 5.2 | 11 | 9.2 | 0.021% | 89 | 6.6 | 19 |
| 23a8c9fc with counters | 113 | 0.41 | 6.0 | 13 | 10 | 0.020% | 92 | 6.8 | 63,073 |
| 23a8c9fc | 14 | 0.33 | 159 | 619 | 289 | 0.019% | 83 | 6.5 | 8 |
| With soft notices | 17 | 0.31 | 126 | 346 | 238 | 0.022% | 99 | 6.8 | 272 |
| The same | 4 | 0.28 | 4.0 | 7.9 | 10 | 0.023% | 100 | 6.0 | 4 |

Six runs of ef3485ff then alternated with the releases. Its p99 was 3.7, 5.0 and 3.8 ms against 200, 183 and 183 for 0.3.1,
and 4.9, 4.7 and 222 ms against 5.5, 4.4 and 4.4 for 0.3.0. The medians were 0.29 to 0.36 ms, against 13 to 20 and 0.27 to
0.35. So the stall came again, in a run from which the host took only 2 s.

In three more runs of the last two builds in the table the host took about 1,200 s, which is half of all the cores. The site then fell
5 s behind, and half a million statements failed. That is the cliff which a cache must not have, and it is still there.

The stalls in two rows are unexplained. A run with no failing writes had one too (215 ms). Our guess is an automatic
`ANALYZE`, which changes the catalog, so that no read passes until home has read that and sealed.

Refusals have doubled, from about 50, and with them the fresh reads that go home. They did with `reply_wait` too. We take
it that reads which do not wait use fewer of the pool's connections, so that more blind writes land on one that has read
their row.

## A bound that did not hold

Writes through a site fell from 10,600 a second to 4,300, but only with more than eight cores, and no thread at home was
busy. Everyone suspected the new stream, and switching it off changed nothing. Bisection still led to this work.

A role keeps at most 16 writes whose commits are unnamed. Each writer added one, and removed the oldest if there were too
many. Two event loops could remove the *same* oldest, so the queue grew with each collision, and counting it took ever
longer. Reads drain it, which is why the main job showed nothing. Each writer now removes until there is room. A test with
many threads left 68,835 in the queue before that.

## The simulator

It runs the shipped code on both sides. Its first 300 seeds found an error of ours by one: a change bore the *token* of
its commit, which is one beyond the commit's end, while a seal under load can end exactly at a commit. A session with
that seal's label then passed the very commit on another cache (seed 170 at the time).

Of four planted bugs, 300 seeds caught three: no look at the changes (every seed), a label inside a seal (1 seed), and no
gap at a migration (1 seed). They did not catch a lost frame that is ignored. `EarlyLogTest` has that case.
A tester found [one more bug](bug-early-pass-of-unpublished-partition.md) on real processes.
