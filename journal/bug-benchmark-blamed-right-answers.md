# The benchmark called answers wrong that were not

**Found by** our own measurements. [One run](measuring-in-front.md) had 10,907 wrong answers, and [another](tail.md) over 120,000 from
a hot standby. We had guessed at the causes, and never tried them.

**Cause.** The checker reads its starting state from the primary, and then knows only its own run's writes. We broke each
of those two premises on a primary and a hot standby, with no Tidemark at all, in runs of 4 s:

| run | right | wrong |
|---|---|---|
| After an earlier run that the standby had replayed | 1,916 | 0 |
| After one that it had not, as its replay was paused | 1,627 | 258 |
| Once it had caught up | 1,897 | 0 |
| While another run was still writing | 1,638 | 188 |

So either guess is enough to make the checker blame a server that is right. The standby's runs had no Tidemark in them, and
came before the script waited for the replay. The other run overlapped generators whose hub had died, and `postgres verify` and
the flagged hotels agreed with PostgreSQL afterwards. Its answers were not saved, so we cannot check them one by one.

**Fix.** None in the product. The script waits for the standby's replay. Nothing else may write to the benchmark's tables
during a run, a generator of an earlier run included. Both mistakes make false alarms, which are loud.
