# The built-in database ignored the token for "all that is saved" in a snapshot

**Found by** a tester of the core.

**How it showed.** A `REPEATABLE READ` transaction read a row, another session changed it, and the first was handed `0/0@0.000000`. Its next read gave the old value. With the write's own token it got `40001`.

**Cause.** That token is no timestamp. It demands a proof from after it was handed in, and the check against the snapshot compared only timestamps. The same check in front of PostgreSQL had both halves.

**Fix.** The snapshot notes that demand too, and a later one fails the next read with `40001`.

**Test.** `TransactionTest.theTokenForAllThatIsSavedIsNewerThanAnEarlierSnapshot`.
