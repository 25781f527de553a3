# A steady lag of just over a second sent every read to PostgreSQL

**Found by** the engineer who tried [a migration under a lag](bug-migration-doubles-a-lag.md), who could not explain it.

**How it showed.** A proxy delayed only the stream, while a site 80 ms away read 300 times a second.

| the stream's delay | reads that stayed in the site, before | after |
|---|---|---|
| 0.6 and 0.9 s | all | all |
| 1.2, 1.5 and 1.7 s | none | all |
| 2.5 s | none | none |

**Cause.** Home gave up on any demand for a seal after 1 s. That suits a read which waits at home, and is better passed through. But the sites' probes are demands too, so none was ever answered, though seals came steadily
and an answer would have been good for most of a second more.

**Fix.** A probe waits for up to 2 s while seals are coming. Once they have stalled it still ends after 1 s, so that home can say as early as before that no site is reading.

**Cost.** None.

**Test.** `DemandsTest.aProbeOutwaitsALagThatIsWithinTheBound`, which failed before.
