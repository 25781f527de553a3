# A site lacked the rows that were in a short-lived partition

**Found by** a tester of the core.

**How it showed.** One transaction made a partition and moved 3 of 10 rows into it. Milliseconds later another moved them back and dropped it. A site counted 7 rows, in 423 of 8,091 reads.

**Cause.** A heartbeat fell between the two commits, and the next look at the catalog came after both, as with [the short-lived policy](bug-policy-that-came-and-went.md). The partition was never published, so the stream had only the deletions.

**Fix.** `TableTraces` counts the dead entries in the index of inheritance as it does those of policies, so such a partition or child makes the seal start again. The count is now kept for each table, so that a run
of changes to one table's partitions or policies does not withhold the others. With `track_counts` off nothing can be counted, and a table that has had children is passed through.

That left 54 wrong counts in 9,377. The entries were counted only before the hash's snapshot, so one that died in between was in neither; policies had that gap too. Counting only afterwards would miss one that was
committed in between. They are now counted on both sides, and any difference makes the seal start again.

**Cost.** Two probes of an index for each such table, four times in each full look.

**Test.** `SteadyMigrationsTest.noSealFallsWhileARowIsInAPartitionThatNoLookSaw`.
