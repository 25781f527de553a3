# A lost commit's token passed after a restore, if home's timestamps had been ahead

**Found by** the developer who mended [the same for `rebuild`](bug-rebuild-after-fast-clocks.md).

**How it showed.** Timestamps were a day ahead when the backup was taken. After the restore, the token of a later, lost commit did not count as lost.

**Cause.** The span of lost timestamps ended at the present time or at the backup's last timestamp, and the old cluster had gone on from there.

**Fix.** A backup has a file `TIME` with the time at which it was taken, and `restore` keeps the lead that it shows, by `rebuild`'s rule. We did not use a file's own time, since copies and archives change it.
An older release ignores the file. For a backup without it, the lead counts only if its last timestamp is still ahead.

**Cost.** After such a restore, timestamps begin an hour further ahead.

**What has no fix.** If a clock went ahead only after the backup, the backup is the same as if none had. `ClusterIdentityTest.aRebuildLosesTheTokensOfClocksThatWentAheadAfterTheSurvivorsLastEntry` shows that for the rule that both commands share.

**Test.** Both cases of `ClusterIdentityTest.aRestoreLosesTheTokensOfClocksThatWereAhead` failed before.
