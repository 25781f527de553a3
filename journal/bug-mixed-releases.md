# Home nodes of two releases did not refuse each other

**Found by** a tester of the operator's tools.

**How it showed.** One home node was upgraded while the others ran. It joined, and once it led, the old ones failed on its
entries in a loop. Also, the new `backup` command labelled a backup of an old replica with the new format, so the old
release refused the very backup that was meant for going back. And a `rebuild` that was refused had already raised the
folder's format.

**Cause.** Only the node port had a version. The roll call knew an old release only by its having no roll call at all.

**Fix.** The roll call's service has the protocol's version in its name. A node of another release finds no such service,
in either direction and with no help from the old code, and a replica takes no part until its roll call is answered. A
replica that is elected all the same, by nodes of the first release, appends nothing. A backup gets the format of the
folder that it came from. A rebuild raises the format only with its last step.

**Cost.** None beyond what the changelog already asked: all home nodes are upgraded together.

**Tests.** `BackupTest.aBackupHasTheFormatOfTheReplicaThatGaveIt`, and
`ClusterIdentityTest.aReplicaOfTheLastReleaseGetsNoAnswerToItsRollCall`.
