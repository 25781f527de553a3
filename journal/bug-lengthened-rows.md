# A bulk change that lengthened rows could fill a cache's heap

**Found by** reading, after a tester of [large commits](bug-commit-outgrew-the-heap.md) had suspected it. No node was seen to die of it.

**Cause.** A cache repeats a bulk statement on the pages that it holds, and did so however much they grew. That is faster than eviction.

**Fix.** A page that grows by over half is dropped, and is fetched again when it is read.

**Test.** `HeldRowsTest.rowsThatABulkChangeMakesFarLongerAreDropped`.
