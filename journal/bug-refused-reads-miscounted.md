# The count of refused reads was wrong in both directions

**Found by** a tester of the operator's tools.

**How it showed.** With a full pool, 68 of 90 reads got `53000` and `tidemark_reads_refused_total` did not move. With the mirror stalled, 2,158 reads fell back to PostgreSQL and were answered, and it rose by 2,158.

**Cause.** The cache counted a read where its own lookup failed, in `Entrance`. In front of PostgreSQL that is before the router has tried PostgreSQL, and nothing counted what the passage refused.

**Fix.** `Passage` counts the reads that it fails with `53000` or `72000`. In front of PostgreSQL, `Entrance` counts only those that it sheds, which do reach the client.

**Test.** `RefusedReadsTest`, each half of which failed before.
