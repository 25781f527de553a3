# Replicating the database

## The problem

The sequencer works ahead of the log: a batch builds on batches that are not durable yet. If one is
lost, or arrives after a change of leader, those that built on it must not count. And a simulator has
to run this logic, which it cannot do with Ratis's threads and clock.

## Tenures

The usual way is to tie batches to Raft terms. That misses the case in which one append fails while
the leader stays leader, and it would make the simulator model terms. Instead a sequencer first appends
an opening with a random id. A batch counts only if it has the id of the last opening and starts at
the timestamp where the last batch ended; every replica judges that alike. At any doubt the sequencer
drops all that it holds and opens again. The log is then asked for very little: the same entries
everywhere, none of them twice. It may lose and reorder appends.

Freshness is proved by committing an entry, never by Ratis's read index, which can skip the quorum
check.

## Failover

Followers wait 300 to 450 ms and notice silence after one to two such waits. From cutting the leader
off to the next commit took 0.61 and 0.64 s, with three replicas in one process on a busy machine.
Shorter waits were not tried. Every replica keeps the recorded outcomes ready, and a new leader replays
the last 3 s of the log, so that reads made under the old one can still be checked.

## A replica with an empty disk

It may have acknowledged entries that it no longer has. Ratis discounts its vote, but only while its
log is wholly empty: one that is half caught up could join a stale replica in electing a leader without
those entries. I found this by reading Ratis's election code, not by seeing it happen. A marker file now
keeps such a replica from voting or standing until it has applied what was committed when it first
heard from a leader. Founders know themselves by an election among empty logs. That proved too little, and
[a roll call](cluster-identity.md) has replaced it.

Ratis's metadata entries record the commit index, which is what makes a restarted candidate discount
an empty voter. Such a voter now refuses by itself, so they are off.

## The tail of a commit

At 30,000 commits/s the p99 was over 10 ms, and I had put that down to thread hand-overs. They explain
the median. For the tail I printed every batch that took over 8 ms, with its place in the log. They
were at 87.98, 91.98, 95.98, 99.98 MB: Ratis extends its file 4 MB at a time, by writing it, and the
next commit's sync pays. Every replica does so at the same entry, so a majority does not hide it.

| file extended by | `fdatasync` of 5 KB appends: p50, ms | p99.9, ms |
|---|---|---|
| nothing | 0.38 | 0.9 to 1.1 |
| 64 KB | 0.22 to 0.27 | 1.1 to 1.3 |
| **256 KB** | 0.22 to 0.28 | 1.4 |
| 1 MB | 0.25 to 0.27 | 2.5 to 3.0 |
| 4 MB | 0.23 to 0.28 | 16 |

The trace also had a stall of 60 ms just after a snapshot. Ratis deletes old segments on the thread
that syncs commits, so we now hold them open and let another thread's `close` do the freeing. That this
was the stall is reasoned from its timing.

The median came down in two steps, here at 1,000 commits/s on a busy machine:

| | p50, ms |
|---|---|
| before | 5.6 |
| no metadata entry after each commit, which cost a second sync and a second round of messages | 4.1 |
| followers queue an append on the socket's thread, and before the previous one is on disk | 3.0 |
| the same on tmpfs | 2.3 |

All of it (`97d416a`, measured at `7948b7d`) against `75cc3ac`, three alternate runs on a quiet machine:

| | before | after |
|---|---|---|
| p99 at 30,000 commits/s, nine stretches of 10 s, ms | 9.1 (7.2-15.2) | 5.4 (4.5-7.8) |
| p50 of the same | 4.0 | 2.8 |
| p99 in the first 10 s after the start and the load | 125 (96-211) | 215 (142-236) |
| commits/s with 1,000 clients | 103,000 | 145,000 |
| failover, s | 0.63 (0.57-0.65) | 0.70 (0.66-0.76) |

The two rows that got worse were not traced. A transport of our own under Ratis could remove perhaps
three of the dozen hand-overs; it was not built. Ratis's `AwaitForSignal` loses a signal that comes just
before the wait, which can cost a commit 100 ms if no other follows it. I saw that in its source only.

## Snapshots

A snapshot is a RocksDB checkpoint. Ratis would take it on the thread that applies entries, stopping
all commits for a flush, so it is made beforehand on another thread and only renamed there. It may
hold a few entries more than its name says, which is harmless because applying skips them.

## What went wrong

- **A restored database started empty.** Ratis clears its directory on first use, snapshot included.
  The checkpoint now waits outside until Ratis has started.
- **Then it elected nobody.** I had placed the restored snapshot in term 0, which Ratis treats as "no
  previous entry". Term 1 works.
- **A returning replica was ignored for 24 s.** It showed only as one test being slow. After offering
  a snapshot to a dead follower, Ratis waits out its chunk timeout times its window of chunks. The two
  are now set to make 3 s.
- **A restored history could start too low.** The sequencer was told the lowest allowed timestamp, and
  a replica that got the restored state by snapshot could lead before it had been told. The simulator
  found it. The value is now read from storage when the opening is applied.
- **Three replicas with TLS never elected,** and said nothing: gRPC checks host names, and node
  certificates had none. They have them now, and a replica warns every 10 s while there is no leader.

## Loads that outrun a replica

Loading 133 million rows on machines with slow disks failed three times in three, with the old code and
the new. There were four faults behind it. With both followers pinned to one core each, 27 million rows
now load through one of them.

- **A slow snapshot counted as a failure.** Ratis finishes a snapshot between runs of applying, and a
  follower far behind took longer than our timeout. It reopened itself, and two doing so cost the leader
  its majority. The snapshot now waits and is asked for again.
- **Nothing tied a load to the followers' applying,** only to their logs. Ratis does not tell a leader how
  far they have applied, so a follower now reports that in place of its commit index, and staging waits
  for the better of the two. Delaying its acknowledgements would have held up small commits as well.
- **"The write is too old."** I guessed that a RocksDB write stall had ended the tenure, and made folding
  pause before one can start. That may be of use, but the error came back with no stall in the logs. The
  loader was connected to a follower, which dated writes by the last entry that it had applied, over 10 s
  old. A follower now asks the leader the time each second (`7948b7d`).
- **RocksDB's memtable was corrupted,** in my attempt to reproduce the others: "Expected 102 entries in
  memtables, but read 96", and then a replica that could not find its staged rows and never reopened. We
  had turned on insert hints. As far as I can tell, when two threads write at once a batch's hint is shared
  between the list of keys and the list of range deletions. A test with four such writers loses keys with
  hints on, and none with them off (`5ef30ef`). They had bought nothing measurable.

## A full disk

When a write to its log fails, Ratis gives up, and so does RocksDB. Rather than resume either, the
replica closes both and reopens them as after a crash, a path that has to work anyway. That costs reads
too, so it is the last resort: below 128 MB free, writes are refused and a 64 MB ballast file is
deleted, which leaves room for the empty batches that keep reads fresh. The first version of the test
filled a real file system and passed without one write failing, because the guard always came first.
It now also runs with the guard blinded.
