# A home node died on a folder from which no program may run

**Found by** a tester of the operator's tools.

**How it showed.** With `data-dir` on a file system that was mounted `noexec`, the node died with `UnsatisfiedLinkError`.

**Cause.** RocksDB's library is unpacked into the data folder, so that a kill leaves no copy among the temporary files.

**Fix.** If it cannot be loaded from there, it is unpacked into a temporary file after all. On such a machine each kill
leaves that file behind.

A tester of these fixes then found the reverse. `backup` now reads its copy back, and died where the *temporary* folder is
`noexec`. It too tries its own folder first. No test of the project's covers that.

**Test.** `FullDiskTest`, which `.ci/full-disk` now runs on a small file system that is mounted so. CI used to skip it.
