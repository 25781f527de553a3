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
heard from a leader. Founders know themselves by an election among empty logs.

With that guard Ratis's metadata entries may be unnecessary. Turning them off took p50 from 4.2 to
3.1 ms at 1,000 commits/s and changed nothing measurable at 30,000, so they stay as a second guard.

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

## A full disk

When a write to its log fails, Ratis gives up, and so does RocksDB. Rather than resume either, the
replica closes both and reopens them as after a crash, a path that has to work anyway. That costs reads
too, so it is the last resort: below 128 MB free, writes are refused and a 64 MB ballast file is
deleted, which leaves room for the empty batches that keep reads fresh. The first version of the test
filled a real file system and passed without one write failing, because the guard always came first.
It now also runs with the guard blinded.
