# Caches served a lost history after home went back

**Found by** two testers, one of the core under faults and one of the operator's tools.

**How it showed.** Home was started on an earlier copy of its folder, as after a machine is restored from a snapshot,
and the caches stayed up. They went on serving the rows that had been undone. In front of PostgreSQL they showed no new
write either, not even to the connection that made it. A cache with a disk was still wrong after a restart, and
`status` said that nothing was wrong.

**Cause.** The copy has the same history id. Its frames either lay below the cache's position, and were dropped as
repeats, or spanned it, and were taken for an overlap. Nothing checked that the cache's position was a point of this log.
The mirror's own check shows only that the store fits the slot, which it does when both went back together.

**Fix.** Every tenure is an epoch with a random id, and a cache takes nothing that does not lie on one line of epochs
with all that it has. [Epochs](epochs.md) has the design. The wire protocol and the cache's disk have new versions, so
a disk that may have mixed two logs is emptied.

Two more holes of the same kind were found by reading, and closed. Rows that had been fetched, and were waiting for the
log, could be written to the disk after the cache had joined another history. And a `REPEATABLE READ` transaction that
was open meanwhile could have gone on at the same timestamp of the other log. It now gets `40001`, which
`TransactionTest.aSnapshotDoesNotOutliveItsHistory` shows.

**Cost.** A frame, a reply from home and a message between caches name up to three epochs, of about 24 bytes each. A
proof names up to 16. Every cache's disk is emptied once at the upgrade.

**Tests.** `LogDeliveryTest.whenHomeGoesBackEveryNodeJoinsAgain` and `aSiteThatHadNoneOfTheLostLogGoesOn`, the set-back
among the faults of `RandomFaultsTest`, `FileDiskTest.keepsItsRowsOnlyIfTheirEpochLastedUntilTheirTimestamp`, and
`OperatorSlipsTest` on real processes.
