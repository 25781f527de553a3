# A cache's first bulk update got reads refused

**Found by** the engineer who measured [drafts](drafts.md), in 3 of 10 runs, and provoked on one machine by the mirror's engineer.

**How it showed.** A cache on six shared cores answered 3,000 searches a second, each over 200 hotels' nights, on 4,500 connections. PostgreSQL updated 300,000 of the 1.2M nights. For ten seconds most searches waited 1.5 s,
fell back to PostgreSQL, and were refused there.

**Cause.** After such an update each search repeats the change on every page that it reads, in code that has not run before, and so costs more. That should pass within a second. We found three things that keep it going, the first in the threads' times and the others by reading:

1. **The compiler starved.** Its priority was lowered by 10, so the loops that were busy with slow code left it under a third of a core, while its threads waited for 1.7. That would explain why only a first update did harm.
2. **Pages were brought up to date by a timer, 16 at each firing.** The later the load made the timer, the fewer pages it mended.
3. **The log's thread ran searches.** A read that a loop gives up on, or that waits for the log, is handed to that one thread, which ran it again. Proofs and frames queue behind those runs, so still more reads wait for the log.
   This is the profile of the first runs, where that thread spent 85% of its time on searches and stopped probing.

**Fix.** The compiler keeps its priority. A late timer mends the pages of the steps that it has missed, up to 256. While the log's thread is 10 ms late, it runs only the shortest reads, and leaves the rest to the workers.

| build | the machine's load, on 32 cores | reads that failed, in each run |
|---|---|---|
| Before | 50 to 59 | 12,785; 5,834; 7,425 |
| With the third fix | 55 to 61 | 0; 3,054 |
| With the first too | 47 to 65 | 594; 5,719 in a run that was overloaded before the update |
| With all three | 30 | 0 |

Other work shared those cores, and the old build was not run at the lower load, so this does not show what each fix gains, nor that they are enough.

**What is left.** A cache that has too little processor for 1.5 s still passes its reads on, and PostgreSQL may refuse them. They now [wait for it](bug-short-stall-refused-reads.md) for up to 3 s.

**Cost.** The compiler can again take a loop's core for some milliseconds, which [the work on the tail](tail.md) had avoided.

**Test.** `OverloadTest.aThreadThatIsLateLeavesAllButTheShortestRunsToWorkers`.
