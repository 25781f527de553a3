# `backup` and `restore` succeeded on damaged and incomplete copies

**Found by** a tester of the operator's tools.

**How it showed.** A backup whose copying had broken off was restored as an empty database. With one changed bit, in the
backup or in the replica that gave it, both commands exited with 0 and the database could not be read. A restore that
had failed left a folder on which a node started as a new database.

**Cause.** A backup had no list of its files. `FORMAT` is written last but copied first, RocksDB was allowed to create what
was missing, and nothing read the blocks' checksums.

**Fix.** `backup` reads every block of what it has saved, and writes `SHA256SUMS`. `restore` checks its own copy against
that list, and reads every block again. `rebuild` reads its seed likewise. A failed restore leaves its folder empty, and a
node refuses the folder of one that was killed.

Backups of the first two formats have no list, and get every other check. RocksDB forgives a manifest that is cut short,
so they must also have all column families, a history, and the options file, which follows the manifest in the order of
names.

**Cost.** Each command reads the data twice more. The reading for a backup is done by the command, not by the replica.

**Tests.** In `BackupTest`: `aCopyThatBrokeOffOrHasAChangedBitIsNotRestored`, with and without the list,
`aReplicaWithAChangedBitGivesNoBackup` and `aRestoreThatWasKilledIsNoNewDatabase`. `ReleasedDataTest` restores backups of
all earlier formats.
