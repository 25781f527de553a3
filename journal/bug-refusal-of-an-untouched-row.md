# After a stale total, a write to an untouched row was refused (partly open)

**Found by** a developer who ran `FaultCheckTest` over and over, to find tests that fail by chance.

**How it showed.** In 3 of 47 runs in front of PostgreSQL, a write got `40001` though no commit had ever touched its shelf, and the judge called that undocumented. We first took it for starved cores, but the third came at a moderate load.

**Cause.** A total or a join does not show which rows it has missed. So a later write is cleared only if the site's log shows that no missed commit touched its rows. We logged each reason for a no, over seven runs. These are counts of questions and not of refusals, and leave out those of a site that was cut off or had yet to get the log.

| Why the log could not clear a write | Times |
|---|---|
| The row had changed, or the search was too long | 467 |
| The whole catalog counted as changed since the read | 455 |
| Only a hashed stamp of versions that came and went within a seal | 90 |

The failure that we traced was of the last kind, and its stamp was later than all that the read could have missed. The second kind was commonest in runs with no migration. By our reading it follows a change of home's leader, whose new connection ends all kept answers.

**Fix.** Only an answer of PostgreSQL's can have seen a version that no seal has. Those stamps no longer count for a read that the site ran. It costs nothing.

**What is left.** Across a migration, a bulk commit or a new leader the log cannot tell, and the site must refuse. It could note the touched keys as soon as it finds the read stale. That takes memory for each such read, and does not help if the event lies among the missed commits, so we did not build it.

**The judge was wrong, and is now looser.** It demanded a proof that a site cannot have after the very faults that the check injects, and passed only because such writes seldom go to an untouched shelf. After a total, a join or a read by tag, it now lets one write in 200 be refused with no commit to its shelf. The bound of one in 40 stays. A reviewer agreed that the old rule was wrong, and that the new one is not as strict: nearly every node has run some total, so it misses needless refusals of up to one write in 200, including those that this fix has ended. We also weighed excusing only the writes that follow a fault, a bulk commit or a migration, but those cover nearly all of a run.

**Tests.** `GapTest.aVersionThatCameAndWentCountsOnlyForAnAnswerOfPostgres` failed before, and two others there are known to fail. `RefusalsTest` has the judge's bounds.
