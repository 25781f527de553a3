# A lone replica took damage for a torn tail

**Found by** reading, when [the log's repair](torn-log.md) was written, and shown by a tester of the operator's tools.

**How it showed.** After a power loss, a synced sector of the Raft log read as zeros. The replica cut the log there, and
started without two confirmed rows.

**Cause.** A hole beyond the applied mark, among the last 128 entries, counted as an unfinished write. The mark could be a
second old, and Ratis syncs up to 128 entries together.

**Fix.** A lone replica of the built-in database has the only copy, so it pays for certainty twice. It syncs the mark
before it applies an entry, so no confirmed entry lies beyond the mark. And it syncs each entry by itself, so a whole entry
after a hole proves damage even if the disk has lost the mark's write as well. It then refuses to start. Three replicas,
and a mirror, keep the cheaper rule, since they get the entries back.

**Cost.** A second sync in each batch of commits, on a lone built-in replica only.

**Test.** `LogRepairTest.theOnlyCopyTakesAHoleBeforeAWholeEntryForDamageWhateverItsMarkSays`.

## What has no fix

If a disk loses both the last entry and the mark's last write, it is byte for byte a disk that lost power a moment
earlier. The same holds when a lone replica's folder is set back to a copy, or the folders of both replicas that held a
commit are set back to copies from after the third had stopped. Every byte that the replicas can read is then as it was
at a moment when starting was right. So any rule that refuses here also refuses after an ordinary stop. Waiting for all
three disks would only move the limit to three copies, and would stop writes whenever one replica is down.

I first wrote that this holds for any two copies. A reviewer showed that it does not. If the third replica went on into a
later term than both copies, it has entries of a term for which neither of the others remembers a vote, and no crash leaves
that. The roll call could refuse then. It would also refuse one disk that was set back beside a replica that missed the
whole term, where nothing is lost and the cluster now recovers by itself. That is a trade-off, and refusing has not been
tried.

Caches could be witnesses, but home may wait for none, and there may be none. They do notice, and drop what was lost:
see [epochs](epochs.md). `ClusterIdentityTest.aCommitOutlivesBothOfItsDisksBeingSetBack` is expected to fail.
