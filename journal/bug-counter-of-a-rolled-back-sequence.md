# A new serial column took over the counter of one that was rolled back

**Found by** a tester of the core.

**How it showed.** In the built-in database, a migration made a table, seeded two rows and failed. Run again, it gave them the ids 3 and 4. After a rolled-back import had called `setval` with five billion,
the next table that anyone made refused every insert with `2200H`. `TRUNCATE ... RESTART IDENTITY` went on from a try that had been rolled back, too.

**Cause.** A sequence's id comes from the catalog, which a rollback takes back. Its counter was kept under that id beside all transactions, and stored. Two open transactions shared one in the same way.

**Fix.** A transaction keeps the counters of the sequences that it has made. Its commit hands them over in the same batch as the catalog, and so overwrites whatever an earlier release has left under those ids.
Tables that already have such ids keep them.

| option | why not |
|---|---|
| Reset the counter when the sequence is made | Another open transaction may be using the same id, and may be the one that commits. |
| Never give an id twice | That needs a stored counter of ids, and would leave a record behind for each try. |

**Tests.** `TransactionsTest.aNewSequenceOwesNothingToOneThatWasRolledBack` and `aNewSequenceOwesNothingToOneThatIsStillOpen`.
