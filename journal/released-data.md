# Keeping what 0.1.0 stored

The test needs folders with a snapshot, a cut log, and entries that are only in the log. A release
takes a snapshot only after 128 MB of entries.

| How the snapshot was brought about | Archive | Unpacked |
|---|---|---|
| Rows of 1 MB, all one letter | 4.6 MB | 1.6 GB |
| Bulk inserts, so that the caches' log stays small | 12.1 MB | 1.7 GB |
| Calling the release's own `snapshot()` from a small program | 1.8 MB | 5.3 MB |

The second was a wrong guess: staged rows are stored uncompressed as well.

A write's outcome expires some 16 s after it, so none in a fixture could be asked for. Expiry goes by
commit timestamps, though, and these never fall. One folder was therefore restored above the year
2100. Whenever it is opened, only seconds have passed for it.

Ratis keeps the replicas' addresses in its log, so the test must use the ports that the fixtures were
made with. A file lock lets builds on one machine take turns.
