# A copy on each machine

## The problem

A cache uses one core, so a machine runs several, and a site of 150 is a few dozen machines at most.
Placement did not know that. It ranked 150 equal nodes, with two consequences that the
[first runs on separate machines](scale.md) showed:

- Nearly every miss crossed the network to its owner, one small packet each way with nothing to batch.
  A machine's network was full at about 15,000 reads a second, and the bare hop took 2.6 ms.
- The two copies of a block were on the same machine about once in twenty, so a dead machine sent
  reads home.

Yet the whole data set is 5 GB as held rows, and each machine had 32 GB.

## Options

| option | result |
|---|---|
| Every node holds everything | No hop at all, but 10 GB of heap a node: three nodes to a machine, and 250 machines. |
| Gather the hops between two machines on one connection | Reasoned, not built. It adds two hand-overs to each read, and at 1,100 reads a second between a pair there is little to gather without waiting. |
| One process with a loop for each core over shared rows | Reasoned, not built. It removes the hop and the tenfold following of the log, and is probably the best design. It also puts locks or versions on every page, which is a rewrite of the cache. |
| **Rank by machine, and let a machine's nodes hold one copy between them** | Built (`ab5711d`). |

## How it works

One rule gives both gains: each machine's best node for a block ranks above any machine's second best.
Two copies are then on two machines, and as many copies as there are machines are one on each. So the
ladder by which memory is spent only gained a rung: one copy, two, one a machine, one a node.

A read hops to the block's best node on its own machine. If that one lacks the rows, because it has
just inherited them from a dead neighbour, it borrows them from the site's owner. Only that owner
fetches from home, so a block still crosses between sites once.

## Both designs in one run

By accident, the first run at full size compared them. Three sites were 1% short of the memory for a
copy on each machine, because a node's part was reckoned from the site's average and not from its own
machine. About half of their machines fell back to hopping across the network. All five sites took
240,000 reads a second.

| | machines | network's share of a core, each machine | p50, ms | p99 in a typical second, ms |
|---|---|---|---|---|
| a copy on each machine, two sites | 15 | 9 to 33% | 1.4 and 2.2 | 20 to 130 |
| two copies in the site, three sites | 12 or 13 | 39 to 76% | 9 to 19 | 200 to 5,000 |

The second kind also had a fifth more load on each machine, so this overstates the gain.

## What it costs

- **Memory.** Fifteen copies in a site where two would do. It is spent only when it is there.
- **A refill from home is shared by a machine, not by the site.** Home still merges them.
- **Warming has a second stage,** in which each machine copies the whole data set. Our first version let
  each node keep eight blocks in flight, as it does on one machine. Ten nodes then took 3 GB in 15 s,
  reads queued behind that for 2 s, and 6,000 were refused. The window now belongs to the machine, and
  these copies are compressed.
- **Whatever "its other holders" did, fifteen now did.** A row of a lagging partition is fetched by its
  owner, and the other holders used to ask home themselves if the owner took too long. With fifteen
  holders they used up the site's allowance, which made the owner slower still. Four minutes after a
  minute's lag, each machine still lacked 34,000 rows. They now wait for as long as the owner holds
  the page.

## Wrong guesses

- That the hop was cheap once it stayed on the machine. A node at 1,600 reads a second sleeps between
  them, so each read wakes two processes. It costs about 150 µs of processor time where a busy node
  spends 30, and that, not the network, now sets the p99 at full size.
- That following the log would be cheap on a node that holds a tenth of the rows. Searching for keys
  that were not there was 14% of its thread, until a filter was put in front ([cache CPU](cache-cpu.md)).
