# A `REPEATABLE READ` transaction did not keep its snapshot

Two of these stood in the manual as caveats, and testers of sessions and of faults showed all three on the real system.

- A read-only transaction began on a snapshot of the site's, and moved to a later one of PostgreSQL's when it needed that. So it saw commits from after
  its first read, or got a `40001` that PostgreSQL never gives.
- The check that went with the move was sent ahead of the client's messages, and home ran those whatever it found. `COMMIT; INSERT ...` therefore got
  the check's `40001` for an insert that had committed, and a retry loop applied it twice.
- A read that the site answered took no lock. Another session could truncate the table, and PostgreSQL's snapshot then showed it empty, since
  `TRUNCATE` and rewrites do not respect snapshots.

**Fix.** The site answers no query inside a transaction above `READ COMMITTED`.

| Option | Against it |
|---|---|
| Take the snapshot in PostgreSQL, and go on answering untouched tables in the site | It mends the first two, and leaves the third. |
| As that, and before the next statement in PostgreSQL lock those tables and compare their files | It gives a `40001` that PostgreSQL never does. Renames and policies would each need a check too. |
| Answer only tables that PostgreSQL has already read, and so locked | It locks no pruned partition, and a savepoint's rollback frees locks. Few reads would gain. |
| **Pass them all through** | Chosen. It is exact, and it deleted the most code. |

**Cost.** Each query of such a transaction takes a round trip, and the transaction holds a connection of the pool. A lone query outside a transaction block is still
answered in the site, whatever the default level but `SERIALIZABLE`.

**Tests.** In `OutcomesTest`: `aReadOnlyTransactionKeepsTheSnapshotOfItsFirstRead`, `aWriteBehindAReadOnlyTransactionGetsItsOwnAnswer` and
`aTableThatASnapshotHasReadCannotBeTruncatedUnderIt`. The simulator's ledger no longer allows `40001`, nor skips its check of snapshots around migrations.
