# The cache's own migration hid one that a read had missed

**How it showed.** A read missed an `ALTER TABLE`, any session of its cache sent a `CREATE TABLE` within a round trip, and the stale
save passed.

**Cause.** The log gives a migration only the timestamp of its seal. A cache could not tell its own, which no earlier read
has missed, from another's in the same seal. So it counted none for the reads before its own.

| Option | Why it was or was not chosen |
|---|---|
| Give each migration its position | The stream names such a commit, but gives no position for it. |
| Excuse only the seal that has the cache's own | The window shrinks from a round trip to a seal, and stays open. |
| Have home wait for a seal before it runs the migration | It would cost some milliseconds. But the site judges by its newest catalog, which may already have the cache's own change of the table. |
| Keep the migration in the site until the reads are judged | Proofs come through the relay, and no write may wait for another cache. |
| **Take the second trip of a suspect write, before the statement** | Chosen. It brings a position, and hurries the log from home. |

Only the last was built.

**Fix.** If any read of the cache is unresolved, home gives the site its position and waits. The site judges all those reads against
a log that cannot have the migration yet, and then lets it run. After 2 s without the log it runs all the same, and may then count as
missed. The cache's note of its migrations is deleted, and each migration in the log now counts.

The statement's words still say what a migration is, but a wrong guess has changed sides. It used to lose a save, and now costs a
round trip or a needless `40001`. So we list the words that migrate, where we used to list the exceptions.

**Cost.** One round trip for a transaction's first migration on a busy cache. Later ones do not wait, since they would hold the first
one's locks. In an extended query, that trip counts towards `statement_timeout`.

**Tests.** In `StaleSavesBesideMigrationsTest`, `theCachesOwnMigrationHidesNoneThatWasMissed` was an expected failure.
`aMigrationThatTheCacheSendsAfterAReadIsNotMissed` and `aMigrationThatHasWaitedForTheReadsBeforeItIsStillProbed` guard the other side.
