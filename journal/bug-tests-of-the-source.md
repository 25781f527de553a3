# Three tests rested on one read staying in the site

**Found by** CI, which once failed on `SlowPlansTest`, and by reading for the other two.

**Cause.** A site may pass any read through: its proof of freshness can be late, and on a busy machine even three rows
can use up a brief try of 5 ms. These tests asserted the source of a single read.

| Test | What could go wrong | Now |
|---|---|---|
| `SlowPlansTest` | The one cheap call lost its try, or the one call that was to be blamed left for another reason. | It waits for five rounds in a row in which a costly call leaves and the next, cheap one stays. Every call has new values, so no kept answer can pass for a run. Each call that is to be blamed is the first of its shape. |
| `KeptAnswersTest` | The log was late for one token. A query was compared before the site had an earlier test's migration. Autovacuum could analyze a table before the test did. A reader was stopped before it had met a kept answer. | It waits for each condition, and the table has no autovacuum. Another query waits for the log, so the kept answer is still judged by one read. |
| `AuditTest` | A read that fell back gave PostgreSQL's answer with no audit, and none followed. A late audit of one test could be counted in the other. | It reads until a difference is counted, and the tests have an order. |

**A wrong guess.** The cheap call cannot lose its try, since a run is timed only from 20,000 rows' worth of work, and it does a few thousand at most. The costly one needs more than 32 MB, so it leaves however fast the machine is.
We stopped the cache for 20 ms in every 22, and all of 100 cheap calls stayed and all of 100 costly ones left. So the one read had left for another reason, such as a late log, which the rounds allow for.

`KeptAnswersTest.anAnswerStaysInTheSiteRightAfterAWriteToAnotherTable` has the same rounds, for a read that must itself wait for the log.

Our first rewrite let one good try pass, which a reviewer judged weaker than before. Every answer is still compared on every try. We reasoned about these causes, and did not make the old tests fail.
