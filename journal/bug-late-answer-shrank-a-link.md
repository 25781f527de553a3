# One late answer shrank a link to 128 KB a second

**Seen.** On starved cores, the fault check's last read of 19,000 rows took 8 to 20 s whenever it was passed through. It takes 0.3 s on a calm link.

**Cause.** We ran the check on three or four cores of a busy machine. In three of nine runs a home node's pace for bulk ended at its floor, and a log of every sample showed why.
One round trip of 630 ms counted as a bloated queue, which proves that the link is the limit. The node was sending 3 KB a second, so that became the link's capacity for a minute. No loss was involved, as we had first guessed.
It surfaced when sessions were spread over the gateways, since a follower's link is nearly idle until a large result takes it.

**Fix.** Under 32 KB a second nothing proves a link full or cuts its pace, and a bloated queue must last for three intervals. `SitePathTest` has both cases, and the first gave 0.2 MB a second before.

## Three others that a busy machine showed

**The checker seemed to strike too early.** "Home confirmed no write during a cut" came in three of six runs on three cores. Each node's first writes took 3 to 5 s, whether they began before the cut or in it, and PostgreSQL logged no wait for a lock.
The first fault came 1.5 s after the clients had started, while the nodes were loading classes. We had the checker wait until every node had confirmed five writes (68abaf46).
In six more runs on three cores, with both fixes, that complaint never came and no pace fell. Four still failed, on a statement in the first 13 s that took 5.3 to 6.5 s, while the machine's load was 60 to 90. A cold node on so little processor time breaks the 5 s.

A review took that wait out again. The promises make no exception for a node that has just started, and only these first faults meet a whole cluster amid its first logins, fetches and pool connections.
The wait also ended in silence if a node never wrote, and its calm time, of up to a minute, counted towards the shares of reads and writes that must succeed.
Without it, five of six runs passed on 32 cores under a load of 70 to 150. In the other, two reads that a cold cache took 0.4 s before the first cut got their error after 6.7 s. The wait would have hidden them. We did not trace their time, and the README lists it.

**A slow sync failed long reads with `72000`.** `GreedyClientsTest` did so once. Six runs on two cores did not, but stalling `fsync` for 2.5 s at a time did. Home stopped saying that it was running a read whenever its log stood still, and the cache gave up a second later.
A read that has reached its floor needs no log, so it is now vouched for through a stall of 2 s. A longer stall still fails it, and must refuse new reads. The first failure left no message, so we cannot be sure that this was its cause.

**A site took 8 s to fetch a table of seven rows.** The simulator's seed 573 showed it on 089455f6, with only one home node left. Fetches spare the leader, and each dead follower cost the whole 4 s.
A slow follower says every 150 ms that it is at work, so one that is silent for about a second is now passed over.
