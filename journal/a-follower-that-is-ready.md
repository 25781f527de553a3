# A follower that is ready to lead

## The problem

After [the last work on it](changing-the-leader.md), reads at a site that writes were still slow for 0.9 to 2.8 s when the leader was killed, and for 5.5 to 13.3 s when it froze under a heavy load. The aims are 0.5 and 1 s.

We printed the time of each step again. There were 4,000 direct commits a second, and 2,200 reads and 300 writes through two caches 150 ms away. PostgreSQL had two cores and all else shared four, which were full, on a machine with other work. So these single runs only steered us.

| step, in ms | killed, before | after | frozen, before | after |
|---|---|---|---|---|
| Noticing, and the election | 150 | 210 | 340 | 700 |
| Connecting | 70 | 20 | 60 | 40 |
| Checking the requirements, the slot and the offset | 20 | 50 | 80 | 90 |
| Opening the stream | 50 | 30 | 60 | 30 |
| Reading the catalog | 130 | 50 | 150 | 50 |
| From there to the first heartbeat's seal | 90 | 90 | 290 | 450 |
| Reads that left the site, of the first second's | none | none | 44% | 12% |
| **Reads were slow for** | **900** | **700** | **2,400** | **2,800** |

In the last column, load had raised the nodes' patience, as it is meant to, so the backlog was twice as large.

## What was changed

**A follower keeps a connection, with the catalog read.** It reads again after 200 times what a reading takes, and between 2 and 60 s. A new leader takes that connection and its reader, so it reads only what has changed.
It dials the heartbeats' two connections meanwhile. Keeping those open too would have cost each follower three of PostgreSQL's connections and not one. It does not check the requirements again if the last reading found them met, as a leader that had gone on would not have.
The keeper, which begins with a whole reading, starts half a second later. The runs above still checked the requirements, and none of these steps was timed by itself.

**The backlog is sealed in parts.** That needs to know the catalog under which it was written, and without that [every table was withheld](bug-new-leader-withheld-every-table.md).

| option | |
|---|---|
| Wait until the stream has shown no change of the catalog up to the first heartbeat | That is the end of the backlog, so it spares nothing. |
| Store a digest of the catalog with each seal | It would serve a restarted node too. But only one connection can see a role that was altered and put back, so it would hold only up to the backlog's first commit to any catalog, such as an `ANALYZE`. Not built. |
| **Two equal readings on one connection, of which the first is older than the last seal** | Built. The new leader then knows just what the old one did, and goes on by the same rules. |

The simulator's new leaders do this whenever their model's catalog has stood since the last seal.

**Reads wait for the log that follows a lull.** In the frozen run above, the first seal came at 0.98 s, yet 44% of the first second's reads left the site. The first proof is a small message, and overtakes the backlog's large frame.
The waiting reads then found that home was no longer behind, and that the log had been silent for long enough to count as stalled. So all went home together, to a leader on cold code. That is our reading of the code, and we did not trace those reads.
The log's silence now counts only from the end of the proofs' own. The same holds after a bulk update.

**The restart position is kept closer.** A new stream decodes again from there. Home has it moved after each 12 MB of WAL as before, but up to once a second, where it was every 2 to 3 s. That matters only above 6 MB a second.

**A slow batch no longer ends one tenure after another.** A mirror's limit of 4 s now doubles at each stall, up to 64 s, and is forgotten after ten minutes. Only a unit test shows this: we did not repeat the run on one core.

On a calm day with a busy PostgreSQL, each follower costs one connection, one small query a second, and about half a percent of one of PostgreSQL's cores. Until it has applied 1,000 commits it costs nothing.

## After a failover

Without the slot every table is compared, [the busiest first](backlogs.md#which-table-is-compared-first). Yet the one table that was read, of 200,000 rows, came back 4.55 s after the failover, together with one of twice its size that nobody read.
A table of under 24 MB took no turns. It was left to the one worker that is kept for small tables, while the large one had the other four. Now every table of more than one range takes turns, and a step takes no further range while several tables wait.

| single runs on the four full cores | the table that is read is back after | reads that failed |
|---|---|---|
| Before | 4.55 s | 2,567 |
| After, with all else of that day | 3.17 s | none |

PostgreSQL's counts of reads come two seconds late, so until then the smallest table goes first. The reads that failed were shed at 4.6 s, when the gateway's four seconds of grace for a new server had ended. A larger table would still meet that.

## Measured

These are three runs on a machine that ran only such clusters, each on its own cores. The figures are the seconds for which reads were slow, with failed reads in brackets. No answer was wrong. The column "before" is from [earlier runs](changing-the-leader.md#measured), and not from alternate ones.

| | aim | before | now |
|---|---|---|---|
| 6,000 commits, 3,200 reads and 500 writes a second, on 8 cores: the leader is frozen | 1 | 13.3, 5.5, 9.0 (124) | 8.3, **13.5 (18,957)**, 6.9 |
| Then its successor is killed | 0.5 | 2.8, 1.4, 0.9 | 0.9, 0.7, 1.6 |
| 23,000, 16,000 and 16,000 commits on 2M rows, on 16 cores: frozen | 1 | | 9.1, 5.0, 1.9 |
| Then killed | 0.5 | | 1.0, 0.7, 0.6 |
| A failover without the slot, at 1,000 commits, on 8 cores | none fails | 0 to 2,056 failed | 2.4, 2.7, 2.9, and none failed |

**The aims for the leader are missed, and one run failed far more reads than any of the earlier ones.** We do not know whether these changes made that likelier.

The two rows of each pair differ in more than the signal. The freeze came first, so its successor had never led. After the kill, the lead probably went back to the first node, whose code was compiled.
A node that had never led was following the stream 0.5 to 1 s after the freeze. But its seals then stayed 0.2 to 0.3 s behind for up to several seconds on 16 cores, and 0.4 to 1.3 s on 8. Beyond 1.2 s the waiting reads leave their site, which is how that run failed.
So the steps that we shortened were the smaller part.

**There is no figure for 30,000 commits a second.** With that rate from the start, neither the old build nor the new served the reads in their site, in three runs each, even before any fault. With the rate rising in steps, the runs above kept to the highest step at which the site stayed calm.

## What is left

- A new leader's own code is still cold: the stream, the early changes and the seals. That is now the main cost. We would next profile those seconds, leave out the early changes while the stream is far behind, and let one seal take several heartbeats. Handing the lead round once while the load is light would compile the real code.
- A killed process is noticed after 0.15 s, and a site learns of the new leader about 0.35 s after the death. With the way to the site, that is most of the 0.5 s.
- Nothing was done for [a bulk update's other tables](behind-the-sender.md#what-is-left). One objection to reading the physical WAL is weaker than we thought: that reader need not run all the time. It could start at the slot's restart position when a large transaction is seen, since every unfinished transaction begins after that. The other two objections stand.
