# A mirror without a quorum

## The problem

With one home node lost, a crash of a second stopped the mirror until the first was replaced, although two whole disks were running. Raft needs a majority, and
[our roll call](cluster-identity.md) had a crashed node wait for *all* the others. Both rules protect commits that exist nowhere else, and a mirror has none.
A follower that was far behind also passed `/readyz`, since that asked only whether frames were arriving. And a mirror that had filled its disk could not start.

## What makes it safe

Nothing new. A seal needs its heartbeat back through the slot, which PostgreSQL gives to one connection. A node that leads from any state at all is a home that has started on an
old copy of its folder, and [epochs](epochs.md) and `Sealer.rejoin` already deal with that. So every rule below is about cost. A wrong choice has three prices:

| price | when |
|---|---|
| The caches drop everything | The new leader lacks a batch that a site has |
| Every table is compared | The slot has been confirmed beyond the new leader's last seal |
| A node copies the whole mirror | Its log has forked from the leader's |

One thing was new, and we nearly missed it. Under Raft a process's log never went back, and the servers above the store keep frames, results and slices by timestamp. Now a running node's store can be replaced by another
branch, in which a timestamp means other rows. `LogListener.onBreak` has them all dropped.

## The options

[The first design](write-path.md#a-mirror-that-goes-on-with-any-one-node) had the slot alone as the election, and no log on disk. We built neither, for these reasons. None of the rejected ways was coded, so they have no figures.

| who leads | why not |
|---|---|
| The holder of the slot | There is none before the first start, after a failover, or while the server lacks something. A leader that is cut off from every node but not from PostgreSQL would keep it for ever. A frozen one loses it only by `wal_sender_timeout`, and at 1 s that also ends a stream whose reader is just busy. |
| The holder of an advisory lock | Any role can take it, and it has the same fault with a cut. |
| **The node with the latest seal among those in earshot. A majority may evict the slot's holder, and a minority must find the slot free or still.** | |

We expected to need terms, and did not. Only the slot's holder can seal, so the closed timestamp orders two leaders, even on different branches, and there is nothing to persist or to set back.

| the log | why not |
|---|---|
| None, with the slot confirmed only as far as RocksDB has flushed | `kill -9` of a lone home node would lose 10 s of batches, and so empty every cache. A follower that restarts under load outruns any ring in memory, and would copy the whole mirror. |
| RocksDB's own | It writes a bulk commit's rows twice more, on the applier's thread, and a follower cannot be fed from it. |
| Files of our own, synced before each entry counts | A sync in every seal, for a loss that PostgreSQL can make good. |
| **Files of our own, synced every 20 ms, with the slot confirmed after the sync** | If all home nodes lose power at once, or a lone one does, the sites may be 20 ms ahead of it, and then start cold. Raft did not have that cost. |

A follower applies an entry as it arrives, since any prefix of any leader's log is a true state of PostgreSQL. That saves a commit index and the cutting of logs. In return, a follower that alone got an entry, and is away
while the others choose a leader, has forked. It takes two faults at once.

## Rules that the ordinary faults needed

- **A leader does not leave a silent majority behind at 300 ms.** It may itself be the one that is cut off or was frozen, and would fork. It waits 1.5 s, by when the others have taken the slot, and goes on only if the slot is still its own. It does not touch the slot meanwhile.
- **A new leader evicts before it reads the catalog,** or a large catalog would outlast those 1.5 s.
- **A node counts as in touch only if it says that it hears us.** A leader that could send but not receive would otherwise keep its followers for ever.
- **The last node left evicts a holder whose slot has not moved for 2 s,** but only if it was in step a moment ago. Without that condition, two nodes that cannot hear each other would evict each other in turn throughout a long transaction.
- **A node that was given the wrong database finds a free slot.** So the others, the built-in database's too, tell it what they mirror, and it does not lead alone while it hears one that differs.
- **A copy is thrown away before its replacement arrives,** so a disk need not hold two. So is one that is damaged, that fails to open three times, or whose disk is nearly full at the start of the process.

## What went wrong

- The simulator showed a returning node ready while it was still applying the entries that it had missed. It had *received* them, which is all that being in step means. It is now hindered until it has stored them.
- On real processes, the leader dropped each restarted follower once, for 2 to 40 ms. The transport told every service of any refused connection, and the follower was talking to the leader before its own port was open.
- On a disk with no byte free, the process ended when it wrote the file for its control port.

## What was measured

Three home nodes and a cache 80 ms away, on a shared machine. **The three runs are not comparable,** since its load differed. The figure is the longest time for which a reader's label at the cache stood still.

| the leader is | 00d04479, 3,000 commits a second, cores busy | now, no writes | now, 3,000 commits a second, up to four times as many threads ready as cores |
|---|---|---|---|
| Killed | 1.35, 1.57 and 1.80 s | 0.36, 0.40, 0.45 and 0.55 s | 0.94, 1.70 and 2.29 s |
| Frozen | 1.74 s | 0.91 s | 1.26 and 4.59 s |
| Cut off | 2.35 s | 0.85 s | 1.31 and 1.35 s |

No read failed in any. After a kill, most of the time goes on the next leader's start: its first reading of PostgreSQL's catalog, on code that it has never run.

On a quiet machine, each home node had two cores and followed 14,000 commits a second, while a site 250 ms away read 3,000 times a second. The builds ran in turn, three times each.
The later one also spreads writes over the gateways and reads the catalog faster, and we did not measure the election by itself.

| after the leader is killed | 00d04479 | 22ef2a34 |
|---|---|---|
| Reads that failed | 1, 1,407 and 57,266. The last run was overloaded before the kill. | None |
| Seconds until all was calm | 19, 23 and over 31 | 5, 5 and 6 |

**The aim of under a second is missed at that load.** The site's proofs still ran out, and reads fell back to PostgreSQL for 1 to 3 s. With other work on the same cores, one earlier run had 9,263 reads refused.
When the killed node returned, the slowest writes took 2 s for a moment in at least two runs. We did not find out why. It was then catching up, and its gateway was cold.

`HomeFaultsTest` holds fourteen ordinary faults to none of the three prices. Random runs add lost, wiped, set-back and stalled disks, and cuts that leave two leaders within reach of the sites.
