# A replica that had run on an old copy overwrote the newest folders

**Found by** a tester of [the fix for set-back folders](bug-set-back-disks.md).

**How it showed.** Three replicas were started on earlier copies, and a cache stopped two of them. The operator put the newest folders back on those two. The third had taken in
the later terms of that short run, so it was elected, and a confirmed commit was gone.

**Cause.** Raft ranks logs by term and index, and trusts that the highest has every committed entry. That fails once a majority has gone back, since it then uses both numbers again.

**Fix.** Each replica keeps a `Milestone` beside its applied mark: the index, tenure, epoch and timestamp of the last entry that it applied. Tenures and epochs are random, so no other
log has that name. In the roll call, a replica that starts checks that the newest of the three logs has its milestone, and that its own has the others' if it is the newest. If not, it waits, and says which
two differ. Only the newest log is held to this, since Raft lets any other lack a committed entry.

| Other option | Against it |
|---|---|
| Mark all three folders when a cache stops the leader | It misses a run on old copies that no cache saw. |
| Compare the epochs in the replicas' tables | After a crash the tables are far behind the log, and may be from before the fork. |
| Compare the term at the applied index | Both runs count on from the same term. |
| Let the newest folders win by themselves | Both sides may have confirmed commits, so only the operator can choose. |

**Cost.** One more write of 48 bytes for each entry, with no sync of its own. A mirror keeps none.

**Test.** `ClusterIdentityTest.aReplicaThatRanOnAnOldCopyDoesNotOverwriteTheNewestFolders`, with and without the tables.
