# Replicas that were each restored parted ways, and lost confirmed writes

**Found by** a tester of the operator's tools.

**How it showed.** `restore` ran on all three machines, with different values of `--above` or with one clock ahead. Writes
were confirmed, but two replicas applied none of them. After the next change of leader they were gone.

**Cause.** Each replica raised the new history's first timestamp to the bound that its own restore had stored. So one
log gave three states. A batch that does not start at a replica's closed timestamp is void, which is normal after a change
of leader, so the followers skipped every one in silence while Raft acknowledged it.

**Fix.** The leader alone chooses the start, above the bounds of all replicas, which the roll call tells it. Its opening
says that this start is final. An opening without that mark is applied as before, or a folder of an earlier release would
come out differently when its log is replayed, and lose every later batch in just this way.

Refusing seeds whose bounds differ would have been less code. But the default bound is the time, so a plain `restore` on
each machine would never have started.

For the kind: after its opening each leader logs its basis, which is the history and timestamp that it builds on. A
replica that holds another stops acknowledging at once, marks its folder `DIVERGED`, and does not start on it again. Its
rows stay as they were, and `rebuild` can go on from them. The void batch itself could not be the alarm, since an entry
that is lost on its way into the log makes the next one void on every replica, rightly.

A follower learns that the basis is committed one round after it has acknowledged it, so it may acknowledge the first
batches too. Those are on the leader's disk, and the stopped replica never leads.

**Cost.** One small entry for each tenure. The folder's format is now `tidemark database 3`.

**Tests.** `ClusterIdentityTest.replicasThatWereEachRestoredStartAboveTheHighestBoundOfAll` and
`aReplicaWhoseDataIsNotTheLeadersStopsForGood`. `ReleasedDataTest.whatWasStoredInTheSecondFormat` replays an old opening
whose bound lay in the future.
