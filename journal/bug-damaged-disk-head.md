# A damaged head kept a cache from ever starting

**Found by** a tester of the caches, who zeroed all but the first byte of the file's first sector.

**How it showed.** The cache halted at every start, until somebody deleted the file.

**Cause.** The head then named a root of no bytes with the checksum 0, which is the right checksum of no bytes. The
decompressor threw an exception of a kind that `DiskWriter.recover` did not expect.

**Fix.** Any exception while the old file is being read discards it. Nothing of the node's own state is involved yet,
and the rows can be fetched again. It costs nothing.

**Test.** `FileDiskTest.discardsAFileWhoseHeadNamesNoBytes`.
