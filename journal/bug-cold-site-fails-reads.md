# A cold site fails reads, and caches that come or go stall theirs

**Found by** the engineers who measured [cold starts](cold-start.md) and [changes of caches](interchangeable-caches.md) on several machines. A first run on one machine, with ten shared cores, showed neither.

A site 250 ms away had two empty caches, and got 3,000 searches a second over 1.2M rows on 3,000 new connections. Another site was warm, with 500 searches and 50 writes a second.

| | what we saw |
|---|---|
| The cold site | None of 37,183 reads failed. It was 99% local in the fourth second, with a p99 of 1.3 s over twelve. |
| Its warmth | It said 0, 0, 0.31 and 1, while 0, 30, 60 and 99% of its reads were local. |
| The warm site | Every read stayed local, with a p99 of 5 ms, and no write failed. |
| One cache is stopped, started, and a third is added | No read at its neighbour failed, and the slowest took 20 ms. |

The first runs had 28 times the rows and ten times the reads, so this does not show that they would now pass.

**With a cache on two cores it showed,** and did not end with the load. That was [a bug of the link](bug-flood-of-streams.md), which is fixed. Such a cache can carry 18,000 searches a second when it is warm. Started cold under
them, in a run that escaped that bug, it had its rows after 6 s and refused nothing, but 6,800 reads found no free connection in 5 s. One that had too little processor for them even when warm answered next to nothing, and the other site lost no read or write.

**What has no fix.** Until its rows have come, a site's reads need home or PostgreSQL. If there are more than those can take, and the rows take longer than the 5 s that a read may wait, some must fail. [Cold starts](cold-start.md) lists what was
done to shorten that time. `ColdSitesTest.aSiteWhoseRowsTakeLongerToComeThanAReadMayWaitStillTakesMoreReadsThanHomeCould` is expected to fail.

**Warmth** was never seen to be wrong about the indexes that a cache had planned. It cannot count one that nobody has read yet, so a site that is at 100% can get colder when new queries come. `pin` names such tables ahead.
