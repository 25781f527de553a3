# A cache that was down through a move went back to the abandoned home

**Found by** the developer who made [a cache with no disk](bug-new-cache-chose-the-abandoned-home.md) wait.

**How it showed.** The cache started when only the unfenced first home was in reach, and confirmed writes there.

**Cause.** A cache with a disk was spared the wait for the second home. But its disk says nothing of the time in which it was down.

**Fix.** Every starting cache waits for the second home, unless other caches are using the first at that moment.

**Cost.** While the second home is down, a lone cache that restarts, or all caches that restart together, serve nothing until it answers or they are started without `second-home`. Their log says so.

**What is left** is [a cache that keeps running, and one that misses a move back](what-no-node-can-tell.md). Making those wait would stop the service whenever one region is down, which is what a second home is there to prevent.

**Test.** `HomeChoiceTest.aCacheThatWasDownThroughTheMoveDoesNotGoBackToTheAbandonedHome` was an expected failure. In one run on real processes, the cache confirmed no write until the second home was back.
