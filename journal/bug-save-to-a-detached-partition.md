# A stale row could be saved once its partition was detached

**How it showed.** A transaction read a stale row of a partitioned table, the partition was detached, and an update of that
partition undid the missed commit. [An earlier attempt](closing-the-stale-save-check.md#what-is-left-and-what-failed) found no way.

**Cause.** A mark names the root, and the probe counts the changes of the partitions that the root has now.

| Option | Why it was or was not chosen |
|---|---|
| Have home remember former partitions | A home node that has just started remembers nothing, and PostgreSQL keeps no trace. |
| Suspect any table whose definition is newer than the read | Every migration would refuse writes to unrelated tables. |
| Count each of the read's partitions as a table of its own | It doubles the counters' rows for every write, though a detachment is rare. |
| **Send the read's partitions, and ask the locks about those that have left** | Chosen. |

**Fix.** The site's catalog lists each table's partitions, so a read knows those of its own time. They go with the suspects.
If the counters lack one, the query that tells who has truncated a table also asks whether this transaction holds a writer's
lock on it. A partition whose concurrent detachment is pending counts as gone, since a query of its root no longer shows its rows.

**Cost.** While a partitioned table has a suspect, each write carries a few bytes for each of its partitions. PostgreSQL gets no
more queries unless one has left. The probe does not seek rows in a detached partition, so any write to it is refused while any
row of its former table is stale.

**Tests.** In `StaleSavesBesideMigrationsTest`, `aRowStaysStaleWhenItsPartitionIsDetached` was an expected failure, and
`aRowStaysStaleInAPartitionThatIsDetachedUnknownToTheSite` is new.
