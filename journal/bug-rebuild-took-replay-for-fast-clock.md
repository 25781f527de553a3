# A rebuild took a replica's replay for a fast clock

**Found by** a tester of the built-in database.

**How it showed.** A follower was killed and restarted, and all three replicas died while it replayed its log. After a `rebuild` from it, tokens were 3,597 s ahead, though no clock was wrong. A later `restore` of an earlier backup started at the present, and accepted a lost commit's token once its time came.

**Cause.** `rebuild` [compared](bug-rebuild-after-fast-clocks.md) the timestamp of the whole log with the time at which the applied mark last rose. A replaying replica logs new entries without raising the mark.

**Fix.** The mark's time is compared with the timestamp at the mark. If that was not ahead, the last timestamp is compared with the time at which the log was last written.

**Options not taken.** The mark alone would miss a clock that went ahead in the entries beyond it. The log's time alone would hide a lead, since stopping and starting touch the log.

**Cost.** A clock that went ahead only in entries that the survivor never applied goes unseen, if its log was touched after the time of those entries had come. The known issues now say "last applied entry".

**Test.** `ClusterIdentityTest.entriesThatWereNeverAppliedAreAheadOnlyIfTheyWereWhenLogged`. Its case with right clocks failed before. The other passed before too, and keeps a real lead seen.
