# Backlogs under heavy writing

## The problem

We ran five sites, three home nodes and PostgreSQL on one machine of 32 cores, with 1% loss and 30,000 commits a second of four rows. The table is that of [the write path](write-path.md), with 2M rows.
No thread of the leader's was full, yet the lag grew by a fifth of a second each second, and did so faster as it went. Three things made any lag worse:

- A stream that lags gets a heartbeat every 100 ms, so each seal had 12,000 rows. Its frame of 2.5 MB was not pushed. Each site fetched it, and the leader read, decoded, encoded and compressed it five times.
- Nobody sends heartbeats while there is no leader. The next seal then has seconds of scattered commits, and beyond 8 MB it is logged in outline, which has the sites drop the table.
  This is probably the run that write-path.md could not explain. We did not reproduce that run.
- A site's stream ended a second after its last proof.

With the leader killed at 20,000 commits a second, the lag was still 8.5 s when we stopped looking, 26 s later.

## The options

| way | |
|---|---|
| Heartbeats every 10 ms however far behind | It does nothing for a time without a leader, and where each seal is slow the heartbeats pile up. |
| One large frame, carried in several entries | Decoding, sealing, sending and applying would each wait for the one before. We reckoned 8 s for a gap of 3 s, and a message has 80 MB at most. |
| Frames that a cache applies but does not read at | Its recent log would have to undo all of them, and holds under a second at this rate. |
| **Seal at ordinary commits** | Built. |

## Early seals

The sealer looks at the catalog after the heartbeat, and only then takes in the stream. If the catalog is the one that the last heartbeat had, every commit in between is as good a place for a seal as a heartbeat would be,
except that it proves nothing fresh. So there is one for each 400 KB of small commits. What the tripwires noticed may lie anywhere in the stretch, so each of those seals tells of it.

A new leader has no earlier reading to compare with. A right may have been withdrawn and given back in the gap, around a row that came and went, and a seal in the middle would show that row.
We first thought of waiting until all proofs had run out, but a read that began in time can end at a later timestamp. So such seals **withhold** the tables: sites apply the log, and no name leads to the rows.
That begins only at 9.6 MB, and a seal may now list 18 MB, so a small gap still costs nothing. The resume point lists the withheld tables, or a second failure would have them all compared.

## Late seals

A migration used to discard every heartbeat that was on its way, which doubled the lag for all tables. Withholding mends that too: in a lag of over 0.6 s those heartbeats are sealed, without the tables on which the migration may bear.

## At the sites

A leader that stores frames and gives no proofs now goes on pushing them. Before that change, a site came back 8 s after home did, in one run. A frame of any size is pushed unless the link is full.
Home would cut only 32 MB of log a second for a site that is catching up, and the log itself is 25. It is now 96, and cutting no longer decodes.

## What it gained

Each is one run with one site, 250 ms away.

| the leader is killed at | the mirror has caught up after | the site answers again after |
|---|---|---|
| 20,000 commits a second, before, on a busy machine | over 26 s | over 26 s |
| The same with early seals | 12 s | 20 to 23 s |
| 30,000 with everything, on a quiet machine | 22 s | 21 s |

**The last is the sender's roofline.** It takes 0.87 of a core at that rate, so a gap of 4 to 6 s closes slowly whatever home does. Meanwhile 14% of the reads of those 26 s were refused.

**A site that was cut off for 8 s at 30,000 was still behind 15 s later.** The gap crosses at the pace of bulk, which begins at 8 MB a second, and a cache held only 48 MB of the live frames behind a gap, so it had to fetch those again.
It may now hold an eighth of its `memory`. That was not enough: at 15,000 the site was still out after 16 s, and its stream had lapsed three times. Each live frame that arrived delivered another megabyte of the backlog, so the relay's probes were late.
Now only the queued turn delivers, and the site was back 8 s after the cut ended. Each is one run on a busy machine, and 30,000 has not been tried again.

## A table that outruns the stream

Only unpublishing helps, and the table is then out until it has been compared. `Surges` blames a table only if its rows come faster than they did while the stream kept up, since any other cause makes them come more slowly. It was wrong twice:

- The first version rested a table whenever the stream was 0.9 s behind and losing. On a full machine, that gave up the one table that was read, in three runs of three. It now waits a minute unless the rise is over 250,000 rows a second.
- The second measured the overload in bytes of WAL, and a table was given up at a lag of 0.4 s. Whole pages after a checkpoint would do that, so the commits' own times must now agree.

**It helps only so far.** With 500,000 rows a second in commits of 20, the table was unpublished within 3 s, and the lag still grew by 0.3 s a second: the sender decodes the rows of unpublished tables too. Nothing at home can mend that.
We have no run in which the other tables stayed in the site throughout. Home also does not know which tables the sites read, which would let it give up an unread one at once.

## Which table is compared first

All tables in doubt used to share four lanes, so every large one came back late. Their reads are passed through meanwhile, so PostgreSQL's counts of scans, less updates and deletions, show which are read.
The lanes now go to the table with most reads for each step that it has left. The gain has not been measured.

## What is left

While a new leader seals a large backlog, its tables are withheld, so their reads fall on PostgreSQL and can be refused. `BacklogsTest.noReadsLeaveTheSitesWhileANewLeaderCatchesUp` is expected to fail.

## At a small size

We looked for a stall, a storm of retries or a wrong deadline behind these figures and [those at full size](surviving-full-size.md#full-size-again), at a load that leaves cores to spare. Two caches 250 ms away took 400 reads and 100 writes a second,
and PostgreSQL committed 2,000 times a second to a table of 200,000 rows. Each line is one run on a shared machine.

| Event | Result |
|---|---|
| The leader of three is killed | No read failed, and the slowest took about 1.3 s. All were local again after 3 s. Eleven writes got `08007`. |
| For a minute, 30,000 rows are updated every 10 s, beside a lagging partition and a hot query that is read 500 and changed up to 100 times a second | No read or write failed. The worst second's p99 was 1.2 s. |
| The site is cut off for 10 s | No read failed from about a second after the cut's end, and all were local a second later. |

So we found no defect, and the failures at full size remain unexplained. `bench --scenario all` at scale 0.01 failed 1.2M reads on that machine while it was overloaded, and gave no wrong answer in 1.7M.
Nine in ten of those reads were never sent, and the generator itself ran 0.8 s late at the median. That is how the 211,000 showed too, which fits a lack of cores but does not prove it.
