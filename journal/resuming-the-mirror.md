# Resuming the mirror before the sites' proofs run out

## The problem

PostgreSQL restarted in 0.7 s under 14,000 commits a second, and a site 250 ms away refused 20,420 reads and was calm only after 12 s. Dumps of the sealer's stack showed it in the
[comparison of time zones](time-zones.md) for 18 samples of 20 when idle, and 22 of 35 when busy. A new run of a server may have new zone files, so every zone was compared before the first seal. A follower had its answer from the run before, so it paid again when it came to lead.

## The zones

| option | |
|---|---|
| Keep the old answer if the quick glance agrees, and compare in the background | An update of past years would give wrong times for some seconds, which is [a bug that we have had](bug-zones-at-the-start.md). |
| Pass every zone but UTC through until the comparison ends | JDBC sends the machine's zone, so most applications would stampede all the same. |
| Sample more coarsely | The same bug again. |
| **Check the zones in use as finely as ever, and pass the others through** | Built. A zone takes 4 ms when idle and about 13 ms when busy. |

Each process notes the named zones that it parses, and tells the home nodes. That is only a hint, since a zone that home has not checked is passed through. The check stops after 0.2 s or sixteen zones, whichever is later. The whole comparison follows 5 s later, and costs the sites their plans and results a second time.
A new leader takes the zones of the last seal if they are of the same run, unless its process has only just started, when they might be an earlier release's.

The first version spent its whole 0.2 s on an idle server. The comparison itself had parsed the 151 zones that differ, which marked them as used. We saw that only when we printed a time for each step.

## What each step gained

These are seconds from PostgreSQL's return to the first seal, with PostgreSQL on two cores, on a machine whose load average was 20 to 50. The busy runs had 12,000 commits a second, begun 3 s before.

| | idle | busy |
|---|---|---|
| Before | 3.3 | 5.6 |
| Only the zones in use, with that bug | 0.7 | 1.8 |
| And a new try every 40 ms, in the place of 250 | 0.6 | 2.1 |
| And that bug mended, with collations and zones checked beside the catalog | 0.2 to 0.4 | 1.2, 1.3, 1.3, 1.6, 1.7 |
| The same, with the load begun 24 s before | | 0.6, 0.6, 0.7 |

## A wrong verdict on opening the stream first

PostgreSQL decodes again from the slot's restart position, which moves only when it logs its running transactions, every 15 s. Opening the stream before reading the catalog overlaps the two.
In the trials above that gained nothing (1.2 and 1.5 s, and 0.6 s three times), so we took it out again (e59af67c, d428d256).

Under the whole load, with two caches, 3,000 reads and 2,000 writes a second through them, and 57 MB to decode again, the steps then took this long. The load average was about 60.

| | PostgreSQL restarted | leader killed |
|---|---|---|
| Connecting, and reading the catalog | 0.85 | 0.42 |
| Opening the stream and the heartbeats' connections | 0.55 | 0.12 |
| Decoding again | 0.85 | 1.62 |
| Taking in what had been written meanwhile | 0.47 | 0.29 |
| Storing it | 0.22 | 0.95 |

So the stream is opened first after all. Its gain under that load has not been measured by itself, since the WAL to decode again differs from run to run.

## Keeping the restart position close

The figures in the next section are from before this. With 30 to 151 MB to decode again, one restart had 105 reads refused, and a killed leader 12,828.
`RestartPoints` now has PostgreSQL log its running transactions after every 12 MB of WAL. `pg_log_standby_snapshot()` does that, but needs a grant and version 16. Otherwise home makes and drops a temporary logical slot, which leaves lines in the server's log.
It does neither beside a long writer, and makes no slot unless two are free. Each record also has the sender save a snapshot, whose cost we have not measured.

Two restarts under that load then had 8 MB or less to decode again, and no read failed in either. **It is not the whole cure.** With a load average of 45 to 90 the first seal still took 1.8 to 2.5 s, and three killed leaders cost 0, 1,394 and 26,188 reads.
Alternating runs on another machine gave no figures, since its host withheld the cores. We have not timed the steps again.

## What is left

With 4 MB and with 0 MB to decode again, no read failed through a restart of about a second. With 56 and 57 MB, before the stream was opened first, 968 and 1,697 did. A killed leader cost 1,636 to 18,603 reads in three runs. None of these had quiet cores.
In two more runs the machine was so busy that reads failed before the restart, and the site was not calm 33 s after it, with 35,004 and 81,024 reads refused.

- The pool opens a hundred connections just as the mirror needs the processor.
- A site was local again only about 2 s after its first proof, and by then the [respite](bug-short-stall-refused-reads.md) had run out. We did not find out why, nor try a longer respite.

The steps were [timed again, and the pool held back](changing-the-leader.md).
