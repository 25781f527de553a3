# Surviving failures at full size

[At full size](full-size-in-front.md#what-is-still-wrong), a killed leader and repeated bulk updates each took all sites down for good. Both times a defence did the harm: it gave up the one table that everybody read, to save a second of lag.

## The question for more machines

One machine cannot run 750 caches, and its loopback never chokes. So we ask: with the changes below, do the sites come back when the leader is killed among 750 caches, and do they keep their table through a bulk update every 10 s? If not, what fills the leader's network?

That needs the 30,000 commits and the 750 caches, but only 40M rows and three busy machines. The 28 machines of the idle caches are added last.

## Bulk updates

We had blamed the limit on a running transaction's backlog. Reading the code again showed a plain bug beside it. `Floods` looks for a backfill in batches, and took any commit of 100 rows or more for a batch. One update of 300,000 rows therefore counted as a backfill at the moment of its commit, just as the writers that it had blocked rushed in.
The table was unpublished to spare rows that had all been sent already. `Surges` counted those rows too, as a rise of a million a second. We do not know which of the three rules fired in that run. A unit test of one large commit failed before the fix.

| option | |
|---|---|
| Raise the limits for all | An update of 3M rows would again stall the quiet tables, which [those limits prevent](large-transactions.md#the-row-limit-came-too-late). |
| Wait until the stall has cost as many reads as a repair would | For 73M rows that is half a minute of all tables, and the stream does not know the sites' reads. |
| **The first batch of a run does not count, and large commits are no surge** | Built. |
| **Follow a change of under 2% of a table, up to 400,000 rows** | Built. A repair compares every row, so below that share it is much the slower way. On a fast server the old rule gave up at about 430,000 rows anyway, so this matters where the sender is slow or busy. |

The cost is that an update of the whole of such a table, on a slow server, stalls the others until its first 400,000 rows have come.

## A choked link

`LogShaper` sent a site less detail whenever the site fell behind and its link was full. That is right when the log has grown, since waiting will not help. If the log is as it was, the link has carried it until now, so the trouble is likely to pass.

| option | |
|---|---|
| Remember what each site's link has carried | It exists, but fades in seconds, and a new leader knows nothing. |
| Read loss toward all sites as this machine's | It says nothing with one site, and the paths share no state. |
| **Compare the log with its own past** | Built, as `Choke`. Followers see the log too, so a new leader knows its usual rate. |

A site that falls behind a log of under 1.5 times its earlier rate keeps its tables for 20 s. Meanwhile its path is hurried, as a cold site's is, so a cut in pace lapses in half a second and not in a minute.
The cost falls on a link that really shrinks for good: its site is behind for 20 s, once, where it used to lose one table after a second.

The first version took the earlier rate from an average over half a minute. In 4 of 22 restarts of PostgreSQL under load, the site still left for 30 s, and the two with logs had lost a table in this way. A load that has just begun, and then stalls, has a low average, so its return looked like growth.
We are not sure that those runs had `Choke` at all, but a test of that sequence failed with it. The earlier rate is now a peak that fades over a minute.

Notices that a slow reply is coming now go as one message for each cache.

## The answer

There were 752 caches, 40M rows, 31,500 commits a second, and 45,000 reads a second at 250 ms. Answers were not checked, and each figure is one run.

| | before, at full size | now |
|---|---|---|
| Bulk updates, with 8 caches | The table was given up at the third, and 6M reads failed | Four cost no table and no read. The worst second's p99 was 264 ms. |
| The leader is killed | No site recovered, and 24M reads failed | The worst second's p99 was 1.9 s, all was calm after 4 s, and none failed. 94 writes had been on that node. |

These runs do not show what each change gains. The load of reads was a fifth of the earlier one, and the updates took 1.9 s and not 3. The leader's pace to a site was never cut below 8 MB/s, so `Choke` may not have been needed this time.
We also found a fault of the earlier rig: it had no cache at home, so the hot query's share there ran on the leader itself, uncached, 3,300 times a second.

One thing got through. Three sites of 186 caches each had a second relay for a moment, and one later fetched 40 MB of log again. Each extra relay costs the leader a whole stream, so that remains a way for a choke to feed itself.

## The question for full size

That leaves the whole of it: do 240,000 reads a second on 133M rows survive ten minutes with all the failures together, with every answer checked? And how many commits a second hold? That takes eleven busy machines in place of three, 364 cores in all.

## Full size again

The build was 1f23c99f, with 760 caches, of which 744 held no rows. [The rig](full-size-in-front.md#the-rig) was otherwise as before, and no harder. There were two checked runs of 630 s. Each had two calm minutes, and then the hot query, a bulk update every 10 s, and a lagging partition for one minute.
We missed the moment to kill the leader in the first, which is why there is a second. It was killed there before the bulk updates began, and started again 40 s later.

| | the busy site: p99 of the median second, and share over 5 ms | light sites' median seconds | failed reads |
|---|---|---|---|
| Steady for 40 s, not checked | 5.6 ms, 2.2% | 1.6 to 12 ms | 0 |
| Steady, first run | 9.6 ms, 3.1% | 2.9 to 3.5 ms | 0 |
| Steady, second run | 9.0 ms, 3.6% | 1.3 to 2.7 ms | 0 |
| The three failures for 454 s, first run | 39 ms, 9.3%. The worst second had 1.9 s. | 2.5 to 4.2 ms | 0 |
| The same, second run | 102 ms, 20% | 2.1 to 4.3 ms | 211,000 |
| The leader is killed | All sites stalled for 5 s. The queue had gone after 15. | | 1.2M |
| 62,000 commits a second for 45 s, not checked | 227 ms, 29% | 1.8 to 4.6 ms | 0 |

Of 318M answers that were judged, none was wrong. Another 1.3M were in doubt, and the checkers skipped 3.6M. No table was given up.

**Both collapses are gone, and the target is still missed.**

- **The leader's death.** The new leader followed PostgreSQL 1.5 s after it was chosen, which is half the earlier time. But the sites were served again only some 3 s after that. We believe that it was catching up on cold code, with a store too large for its cache, while the sites' reads fell on it. We took no profile.
  From the seventh second, three idle sites had many rival relays, one of them for nine seconds. With a fifth of the reads and a third of the rows, no read had failed.
- **The 211,000** came in the last half minute, at the busy site only. Its generators found no free connection for 5 s. We did not find out why, and a machine that lost its cores to its host would look like this.
- **PostgreSQL did not keep up with the bulk updates.** Its writers queued for up to 5 s, and the generator dropped 2% and 3% of their writes. With no vacuum, the updated rows gained a dead version each time.
- **Twice the commits are followed.** The sender took 0.53 of a core, no read failed, and the light sites hardly noticed. But the log came 186 ms after a write's reply, where 31,000 commits leave 28. The busy site made 630 writes a second, so its connections filled with reads that waited for them.

So the p99 at this size has two causes. A read of a row that its site has just written waits for the log, which is about one read in a hundred of the written tables. And 1.7% of the reads of tables that nobody wrote were slow too, on machines whose generators were themselves 4 ms late at p99.
The first could be mended by a reply that carries the rows that it changed. The second needs quieter machines before it can be judged.

The first copy took 353 s, or 50 MB/s, and left 7.5 GB on a home node for PostgreSQL's 17.6. Empty caches under a rising load were 99% local after about 31 s at the busy site and 60 s at the others, and no read failed.
