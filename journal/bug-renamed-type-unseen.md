# A type that was made just before a reading of the catalog was not watched

**Found by** the mirror's engineer, while reviewing [an attempt to keep more heartbeats](bug-migration-doubles-a-lag.md).

**How it showed.** A domain was made after home had noticed another migration, and before it read the catalog. It was later renamed, and the seals kept its old name until something else tripped a wire. The gap is
as long as the stream's lag.

**Cause.** No cache of PostgreSQL's shows a change to a type, so each heartbeat hashes the types of the names that home knows. Those names came from the last full look. A reading that follows one counts as current,
and no further look was due to add the new name.

**Fix.** The names come from the reading itself, in its snapshot.

**Cost.** A migration that changes the types' names causes one more full look. The other full looks have one query fewer.

**Test.** `LaggingMigrationsTest.aTypeThatCameBetweenALookAndItsReadingIsWatched`, which failed before.
