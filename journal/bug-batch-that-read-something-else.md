# A batch undid a commit after its `40001` and a read of something else

**Found by** a tester of [the lazy comparison](bug-busy-reads-were-slow.md).

**How it showed.** A job read megabytes of rows stale, got `40001` for its first row, read another table, and saved its second row over a commit.

**Cause.** Of an answer that is too large to compare, a session knew only the table. To keep that from failing every later write, it forgot the read once a refused client had moved on. [We had argued](bug-first-copy-in-another-spelling.md#what-stays-open) that bounded memory cannot keep every key. But only the keys that have changed matter, and those are usually few.

**Fix.** Once such a read is known to be stale, the session takes from the log the keys that the missed commits have touched, and keeps their hashes. It does the same for a read without keys that it is about to sum up. A write by key is then refused for each of those rows and for no other, however much later.

**Cost.** Up to 2,000 steps through the log and 16 KB for each such read. A blind write to each of those rows fails once, where only the first did. So does the write of a job that reads its whole list again, if that is too large to keep: a tester saw 10 restarts in place of 1. Writes to other rows no longer fail after the log has forgotten.

**Open.** The log names no keys after a bulk change, over 2,000 changes, or a row that was written twice within one seal. Nor does it if the key has a timestamp or a type that sites do not compare. A summary keeps at most 4,096. The old rule then applies, and [deleting it](refusing-more-after-a-stale-read.md) refuses blind writes for good. The refused write itself also passes if it is sent again after any read.

**Tests.** `LostUpdatesTest.norIfItReadsOnlySomethingElse`. [A later fix](bug-batch-freed-by-another-table.md) narrowed what is open.
