# A damaged snapshot made a replacement fail in a loop

**Found by** a tester of the operator's tools.

**How it showed.** One bit had changed in the leader's Raft snapshot, which the leader itself never reads. A replacement
installed it and failed every few seconds, blaming its own files.

**Cause.** Ratis checks that the bytes arrive as they were sent, and nothing checked that they were right. The
replacement then had a snapshot, so it was never sent another.

**Fix.** A replica reads every block of a snapshot before that replaces its state. If it is damaged, the replica drops it
and the log that rests on it, counts as one that has lost its disk, and asks the others to check theirs. One whose
snapshot is damaged makes a new one. A snapshot shares files with the state, so if the new one is damaged too, that
replica says so and hands over the lead.

Checking at the sender before each transfer would have needed a hook that Ratis lacks, and checking whenever a follower
is behind would read the whole database again and again.

**Cost.** A received snapshot is read once more before it is used.

**Test.** `ClusterIdentityTest.aReplacementThatIsSentADamagedSnapshotGetsAnother`.
