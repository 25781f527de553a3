# The simulator asked a new cache to know that a function only reads

**Found by** long runs of `simulate --postgres`, in about one seed of 1,500.

**How it showed.** `SELECT mine()` got `08007` when home died under it, and `Ledger` called that a doubt without a cause. Each of the seeds that we read failed within its first second.

**Cause.** The check was wrong, and not the product. The cache had no catalog yet, so nothing told it that `mine` does not write. It must then send the query as one that may commit, and any other error would promise that nothing was applied.

**Fix.** `Ledger` counts a call of that function as something that may act, but only in a request that was sent while its cache had no catalog. Every other read is judged as before. We did not use the existing allowance for a blinded home,
which would have excused every read for the rest of the run. Making the cache wait for its catalog would pass the old check too, but a cache that cannot join the log has to pass statements through.

**Test.** Seeds 1777 and 2132 failed at the commit before, and pass. A seed's story changes with the code, so they are not kept in the suite.
