# A read that came with its save freed the row

## What went wrong

A stale row is freed when its connection has read it again, and a write counts only the reads that were answered before it
came. A client that sends the second read and the save together cannot have used that read, so the save must be refused.

A session notes when a request came as it cuts it from the bytes. The short path for repeated reads answers from the
front of those bytes first, and hands the session the rest. The save was therefore cut after the read had been answered,
seemed to have come later, and undid the commit that the first read had missed.

It needed a prepared read that the connection had run before, so the test of this case, which sends a Query, never took that path.

## How we knew

That test failed as soon as [Queries were repeated too](the-read-paths-roofline.md).

## The fix

The short path tells the session when it leaves bytes over, and whatever is cut from them counts as having come just
before the answer. That holds until the session next has no uncut bytes, so a request that was torn counts from its first
piece. `StaleRowsOutOfSightTest` has the case for a Query and for a prepared statement.
