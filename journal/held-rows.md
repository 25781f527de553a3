# Held rows

## The problem

The [baseline](baseline.md) sends 35% of far reads home, so its p99 is the round trip. To get under
1% a site must make results by itself, for queries that it has never seen, from rows that it fetched
before anybody asked.

## What is held: blocks of the key space, not hash slots

The plan was to prefix every key in the store with a hash slot, so that a node's share of a table is
a range scan. We did not build it. With 150 nodes it needs about 4,096 slots for balance, and then any
range that does not fix the first column (`created_at > $1`, `ORDER BY id LIMIT 10`) is a merge of
4,096 scans at home, and has no owner in a site.

Instead keys stay in plain order, and home cuts each index into blocks at keys chosen by their hash,
so that cuts do not move as the table grows. A block is one range scan, compresses well, and has an
owner by rendezvous hashing. One structure then holds everything: a hotel's nights, a time range, an
empty range, a whole table. The cost is a list of cuts that each node must learn; it is only a hint.

Secondary indexes are held with whole rows. That doubles their table's memory, and in return a
user's bookings are one range on one node, where following primary keys would visit one for each row.

## Versions: undo from the log, not lists on pages

Every page stands at the node's one proven timestamp, and is changed in place. A read in the past,
which only pinned transactions need, undoes changes from the recent log that is kept anyway for
checking results. The normal read pays nothing for versions. A slice that arrives ahead of the log
waits for it; one that arrives behind has the log replayed over it.

A page is about 1.5 KB of keys and rows, in the same bytes that home sends, searched from its start.
Warming is therefore a copy, and the standard data set (13 million rows, 470 MB with its index) is
about a million objects, where a tree of rows would be forty million.

## How much each node holds

If everything in use fits, every node holds everything, and no read hops. We had not planned this.
In the ten-node site, where 48% of reads hop to an owner, p99 was 2.8 ms, against 1.75 ms with three
nodes that hold everything. Otherwise the site holds one copy, and
then a second.

**A second holder, or warming from neighbours?** They are not alternatives: a neighbour can warm a
node only with what it holds. With one copy, a dead node's share exists nowhere in the site and must
cross the link again. With two, killing one of ten nodes at peak sent at most 0.01% of reads home,
and a restarted node took its share back from its neighbours with no database read. So the second
copy comes before any other use of spare memory. We did not measure a kill with one copy.

## When it does not fit

With memory for a ninth of the data on each of three nodes (scale 0.02, 10 MB, 50 s of warm-up, one
run each, side by side):

| design | reads that went home | database reads per 1,000 |
|---|---|---|
| results only (the baseline, same memory) | 49.4% | 465 |
| plan as much of the worthiest index as fits; the rest on demand | **27.6%** | **173** |
| plan nothing of an index that mostly does not fit; all on demand (`91615c1`) | 31.4% | 259 |

We expected the third to win, since only the next two months of each hotel are read much, and blocks
chosen blindly hold the whole year. It lost on availability (40% home against 17%) and on searches
(53% against 22%). Our reading is that fetching on demand brings a hotel's whole year too, and is paced
so that it cannot churn the memory, so it converges slowly. We kept the second.

### The tail of local reads

With a quarter of the memory at the standard size, reads answered in the site had a p99 of 51 ms,
against the baseline's 5.4. We suspected allocation stalls, waits on neighbours, and page churn. Most of it
was the measurement: the two runs were on a shared machine, at loads of 24 and 12. A watchdog on the
event loop, in a like run, found it waiting for a CPU for 70% of its stalls' time, and the collector's log had no stall.

On a machine that ran only benchmarks, two clusters at once, one run each:

| code | heap | local p99, ms | generator's own p99, ms |
|---|---|---|---|
| `75cc3ac` | 587 MB, grown from 64 | 15.9 | 2.0 |
| `116f668` | the same | 18.9 | 1.9 |
| `116f668` | 3 GB, touched | 6.6 | 1.3 |
| `0a12278`, G1 with huge pages, on a starved host | 587 MB | 21.0 | 2.2 |
| **`d0ecd16`, two runs** | 587 MB, 331 touched | **12.4, 9.5** | 2.5, 1.9 |
| `d0ecd16` | 1.1 GB, touched, in a starved spell | 46 | 5.8 |
| `d0ecd16` | 3 GB, touched | 7.5 | 2.3 |
| the baseline | 587 MB, grown | 10.8 | 3.0 |

What remains depends on the heap. A node allocates about 100 MB a second, half of it in queries over
held rows, so a small heap is collected every few seconds, and we reason that the thread queues while it
pays the barriers. We did not make 3 GB the default: whoever gives a cache 50 MB has not got that.

Between those commits a miss stopped running its query twice, and fetching on demand was smoothed. It
paid for bytes on arrival, so a round trip's worth went out and came back together, up to 128 ranges in
a reply, and database reads swung between 1,100 and 3,000 from one second to the next. We did not measure
the two changes apart.

## What went wrong

Every one of these made a cold, overloaded site stay cold, and none showed in the simulator, where
work takes no time.

- **Asking first was the bottleneck.** Each block was asked of a neighbour before home, three at a
  time, so the pace was set by how soon a busy neighbour could say no. A site got 13 replies a second
  from home, and needed 97 s to warm at scale 0.03. A neighbour that keeps lacking is now asked one time in sixteen.
- **One step for each turn of the event loop** is a share that shrinks as the backlog grows. Steps now
  grow with their lateness.
- **Blocks that arrived ahead of a lagging log were dropped** after a round trip's wait, like reads.
  Nobody waits for them, so they now wait ten seconds.
- **A restarted node knew of no index** until reads reached it, and sent those home. It now asks a
  neighbour what the site holds, and declines requests until it has joined the log.
