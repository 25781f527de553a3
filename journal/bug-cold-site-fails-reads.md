# A cold site fails reads, and caches that come or go stall theirs

**Found by** the engineers who measured [cold starts](cold-start.md) and [changes of caches](interchangeable-caches.md) on several machines. We could not show either on one, in one run on ten shared cores.

A site 250 ms away had two empty caches, and got 3,000 searches a second over 1.2M rows on 3,000 new connections. Another site was warm, with 500 searches and 50 writes a second.

| | what we saw |
|---|---|
| The cold site | None of 37,183 reads failed. It was 99% local in the fourth second, with a p99 of 1.3 s over twelve. |
| Its warmth | It said 0, 0, 0.31 and 1, while 0, 30, 60 and 99% of its reads were local. |
| The warm site | Every read stayed local, with a p99 of 5 ms, and no write failed. |
| One cache is stopped, started, and a third is added | No read at its neighbour failed, and the slowest took 20 ms. |

The first runs had 28 times the rows and ten times the reads, so this does not show that they would now pass. A new cache that stayed [overloaded](cost-of-a-routed-read.md) was put down to its starved compiler, whose priority
[is no longer lowered](bug-first-bulk-update-refused-reads.md). That run was not repeated.
