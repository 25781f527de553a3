# A copy of the disk from before home first ran fooled a new home node

**Found by** the developer of [adoptions](adopting-a-primary.md), who listed it as a limit. It had no test.

**How it showed.** The primary's disk was copied after `postgres setup`, and later started at another listed host. While the real primary was down, a home node with an empty disk used the copy, which lacked every later write.

**Cause.** A copy gives itself away by the seat, which names its original. Only a running home wrote that.

**Fix.** `postgres setup` now writes a seat if there is none. It names no run, so it counts as no seat for [an adoption that a removal has erased](bug-erased-adoption.md). Setting a copy up again leaves its seat alone.

**Cost.** A server that is set up at one listed host, and moves to another before home first runs, has to be adopted.

**Test.** `FormerPrimaryTest.aCopyFromBeforeHomeFirstRanFoolsNoNewNode` failed before.

**What cannot be told.** A copy from before any setup is, byte for byte, a database in front of which Tidemark starts for the first time. A node with no disk, no peer and no cache to ask sees the same in both cases.
