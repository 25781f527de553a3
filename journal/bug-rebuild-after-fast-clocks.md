# A lost commit's token passed after a rebuild, if home's clocks had been ahead

**Found by** reading the manual, which left it to the operator's `--above`.

**How it showed.** Timestamps were a day ahead. One replica stopped, the others committed, and the database was rebuilt from the first. The commit's timestamp did not count as lost.

**Cause.** The span of lost timestamps ended at the present time, or at the survivor's last timestamp if that was later. The lost replicas had gone on from there.

**Fix.** `rebuild` compares the survivor's last timestamp with the time at which its applied mark last rose. If it was over a second ahead, the new history begins above it by the time that has passed since, and an hour more.
A restart used to write that mark again, and now leaves it alone.

**Cost.** After such a rebuild, timestamps stay ahead for eight hours longer. `now()` [does not follow them](bug-now-stayed-ahead.md).

**What has no fix.** If a clock went ahead only after the survivor's last entry, its folder is the same as if none had. A token is a bare timestamp, and wherever the new history begins, a clock may have gone further.
Only tokens that name their history would tell, and clients compare tokens as numbers. If the survivor's own clock was ahead too and has been put right, the time that has passed is unknown, and the hour has to cover it.
A copy of the folder that does not keep its files' times is in the same case. [`restore` now does the same](bug-restore-after-fast-clocks.md).

**Tests.** In `ClusterIdentityTest`, `aRebuildLosesTheTokensOfClocksThatWereAhead` and `aRestartKeepsTheTimeOfTheLastEntry` failed before. `aRebuildLosesTheTokensOfClocksThatWentAheadAfterTheSurvivorsLastEntry` is expected to fail.

**Later.** It had a fix after all: [a range of timestamps for each history](ranges-of-timestamps.md), which replaces this one.
