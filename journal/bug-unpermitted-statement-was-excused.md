# A statement that waited for its permit passed for one that was running

**Found by** a developer who looked again for [the `COMMIT` that an early `--lost-link` left unanswered](through-another-site.md).

**How it showed.** With the pool cut to two connections again, three seeds had a `COMMIT` or a read with no answer after 5 s.

**Cause.** We suspected the full pool, but traces of two seeds showed the statement held back on the link. It reached home with a permit that had run out. Home then answered the site's notice of the deadline
without calling it stalled, so the site took it to be running, and waited. It started, or was refused, only with the next permit, and the answer came too late.

**Fix.** A stream that holds a statement, runs nothing and may not start counts as stalled. The site then ends it in time, unless a later answer says that it has started. Long uploads, and writes whose queue moves, are still waited for.

**Cost.** Such a statement now gets an error where it might have succeeded late.

**Tests.** `UnpermittedStreamTest`, and `FullPoolTest.aCommitThatTheLinkHoldsBackIsAnsweredInTime`. Without the rule, the latter leaves a simple query of a write and its `COMMIT` unanswered if the link is slow for 4.1 s. The three seeds passed with this rule added to the build that they had failed on. They are no test, since other changes moved them within minutes.
The early run was older than permits, so its cause must have been another. We saw no other late answer.
