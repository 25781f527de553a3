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
earlier. It has then been set back, and [only another node can tell](bug-set-back-disks.md).
