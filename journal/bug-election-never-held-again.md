# A home node whose election met a full disk never stood again

**Found by** following a tester's case of [a mirror that outgrew its disk](bug-mirror-outgrows-its-disk.md).

**How it showed.** A lone home node logged that its election had failed with "No space left on device". With 127 MB free again it still had no leader half a minute later, and refused every statement.

**Cause.** If Ratis cannot write its new term, it ends the election's thread and stays a candidate, as its source confirms. Only another replica's message moves it on. So a lone replica hung until it was restarted, and so did three whose disks had filled together.

**Fix.** A candidate whose term has not reached its file after about 5 s is closed and opened again, as after any other failure of its disk. Looking for the election's thread would have rested on its name.

**Cost.** That start waits for the other home nodes, as one after a crash does.

**Test.** `LostVoteTest.replicasThatCouldNotRecordTheirElectionsStandAgain`, in which no leader came in 30 s before.
