# Leases between the caches of a site

This design has been [replaced](neighbours-without-leases.md).

## The problem

A write waits at most 10 ms for its site's other caches to hear of it. One that was stalled, cut off or joining [never learnt that it had missed anything](bug-neighbour-missed-a-notice.md). The writer may not wait longer, so the reader has to know.

## The design

`NeighbourLease` keeps one time, by the cache's own clock, up to which it has heard of all that its neighbours have confirmed. A read that came later waits.

- While it has reads, a cache asks each neighbour every 4.7 ms for the number of its last notice, and for its highest token. The answer is a lease until 9.4 ms after the *question*. Any later write is either acknowledged or held for 10 ms. An answer to a question from after a read came serves that read, however late it is.
- A number that differs from the last one heard shows a gap. The token then becomes a floor for all roles, since nothing says whose write was missed. A cache that joins begins with a gap.
- For a silent neighbour, the cache uses its ordinary proofs of freshness. One whose probe left after the read came covers the write, and serves all the reads that were waiting by then. No read is sent home for this.
- A neighbour that has left the site's members costs one last proof.
- A cache that is cut off soon has no members, and becomes a relay. But home names a site's other relays in each answer, and those count as neighbours.
- A forwarded response whose hold is late takes a number with no notice. It waits 20 ms more, so every older lease has ended when it leaves.

## Options

| option | against it |
|---|---|
| Number the notices only | A lost last notice leaves no gap. |
| Take a lease from a neighbour's unasked heartbeat | The reader cannot tell how long that lay in a socket. |
| Without a lease, read with a staleness of 0 | Each such read goes home, so one paused cache would send all its site's reads there. |
| One grantor for each site | It needs an election that home backs, and adds a hop to each write. It is the way to cut the messages of a large site. Not built. |
| Home keeps each site's list, and refuses the writes of a cache that is not on it | It would close what is left, below. But a write would then depend on the mirror's leader. Not built. |

We had thought that only such a list could tell a dead neighbour from one that is cut off. The rivals in home's answers, which were there to merge two relays, do most of that.

## Cost

We ran [the main job with writes](cost-of-correctness.md) with two caches (`NODES=2`), alternately without and with the lease. No answer was wrong. The host kept the first two runs without it waiting, so the lease is no gain.

| | Without | With |
|---|---|---|
| Median read, ms | 4.4, 5.1, 4.7 | 3.7, 4.3, 4.5 |
| p99, ms | 19.7, 19.6, 21.4 | 18.1, 19.1, 20.5 |
| Reads that left the site | 0.14%, 0.14%, 0.17% | 0.25%, 0.20%, 0.22% |
| Writes that got `40001` | 26, 22, 31 | 45, 29, 36 |
| The caches' cores | 8.0, 8.7, 8.0 | 7.9, 8.0, 7.5 |

We have not traced the rise in refusals. In one run each on a busy machine, a tester saw a read 20 ms after the last take 2.3 ms in place of 0.28, and every read take about 0.2 s while a neighbour was cut off.

The rest is worked out, not measured.

- A cache with steady reads sends about 210 questions a second to each neighbour, and answers as many. In a site of 150 that is 63,000 small messages a second from each. A cache that is alone sends none, and an idle one two a second to each.
- A read after 9 ms without any waits for one round trip within the site.
- While one cache is paused, until its site drops it, and while a site is split, **all the site's reads wait for a proof**, which takes a trip home and the wait for the next probe. So they do once when a cache stops or dies. If home is away too, they fail.

## Later

A cache that was on nobody's list could still confirm a write. [The fix for that](bug-write-through-an-unknown-cache.md) makes a dead neighbour cost 2 s of proofs, and not one.
