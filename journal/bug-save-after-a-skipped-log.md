# A stale save passed after its cache had skipped part of the log

**Found by** reading `Misses` for what it assumes of the log.

**How it would show.** A transaction reads a stale row just as its site falls behind. After 20 s of fetching in vain, the
cache drops all that it holds and joins the log further on. The transaction then saves the row, and undoes the commit that it
had missed.

**Cause.** The check gave up on a read of another history, but this is the same history. The new log had no change to the
read's ranges, which passed for there having been none. Results are guarded by `isKnownSince`, but the check could not use that:
it also moves with each new function, which would then make every table stale.

**Fix.** The log remembers where it was joined, and a read from before that has missed anything.

**Test.** `MissesTest.aReadFromBeforeTheLogWasJoinedMayHaveMissedAnything` failed without the fix. We did not show it on a running
cluster. Our first try cut a simulated site off until home's log was gone, and passed without the fix, because such a site
starts a new history.
