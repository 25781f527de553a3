# The count of refused reads is wrong in both directions (open)

**Found by** a tester of the operator's tools.

**How it shows.** With a full pool, 68 of 90 reads got `53000` and `tidemark_reads_refused_total` did not move. With the mirror stalled, 2,158 reads fell back to PostgreSQL and were answered, and it rose by 2,158.

**Cause.** The cache counts a read where its own lookup fails, in `Entrance`. In front of PostgreSQL that is before the router has tried PostgreSQL, and nothing counts what the passage refuses.

**No fix has been tried.** The count belongs where a session tells its client of the error, in `Passage.failUnanswered` and `LocalRun`, and `Entrance` should keep it only for the built-in database.

**Test.** `RefusedReadsTest`, which is expected to fail.
