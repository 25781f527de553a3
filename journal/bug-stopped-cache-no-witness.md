# A cache that had been stopped was no witness of set-back folders

**Found by** a reviewer of [the proof that the rest had no fix](bug-set-back-disks.md).

**How it showed.** Home and the caches were stopped, home's folders were put back to copies, and all were started. The caches dropped what their disks had, and the database went on without the later commits.

**Cause.** Only a relay's probe told home how far a cache had got, and only from memory. A running cache that was not the relay had no voice either.

**Fix.** A cache of the built-in database writes its `Testimony`, which is its history, epoch and position, to the file `cached-through` every second and as it stops. Any cache that has no proof tells it to all replicas
every 150 ms, and each request to join carries it. So home hears it before the cache drops anything.

We did not use the label of the rows on the disk. It is saved only every 15 s, names no history, and goes whenever the rows are emptied. The file has a checksum, since a changed bit would stop the database.

**Cost.** A small synced write each second at such a cache. A cache that starts long after the copies were put back stops the database then, as one that was cut off always did. `rebuild` keeps all that was written meanwhile.

**Test.** `OperatorSlipsTest.anOldCopyOfHomeStopsWhenACacheHasSeenMoreUntilItIsRebuilt`, with a stopped cache. The test that such a cache drops its disk now deletes the file first.
