# A lost commit's token was accepted after a rebuild

**Found by** reading, when rebuilding was written, and shown by a tester of the operator's tools.

**How it showed.** A leader was cut off, and its successor's clock was 30 s behind. The cluster was then rebuilt from the
old leader. A token of one of the successor's commits was accepted, and the read lacked its row.

**Cause.** The span of lost timestamps began at the end of the survivor's log. Its last entries had been overruled, and the
successor had used their timestamps for other commits.

**Fix.** The span begins at the last entry that the survivor knows to be committed, by its applied mark. Every successor
builds on that entry, so all lost commits lie above it whatever the clocks say. `rebuild` prints that time.

**Cost.** The token of a commit that was confirmed in the survivor's last moment may get `22023` though its rows are there.

**Test.** `ClusterIdentityTest.aRebuildDoubtsTheTokensOfEntriesThatItDoesNotKnowToBeCommitted`.

## Why entries that were never confirmed are kept

The survivor cannot tell them from confirmed ones. A follower hears that an entry is committed only after the client
may have. And a leader's last entry may have reached one follower, who then led, and confirmed it to the client's repeat.
The survivor's disk is the same in both cases. Dropping those entries would lose confirmed writes that the survivor does
hold. Keeping them breaks no promise, since their clients got `08007` or nothing, and were told that the write may have
committed.
