# A Parse was confirmed, and then failed

**Found by** a tester of the clients.

**How it showed.** A `Parse` and `Sync` that were cancelled or timed out while they waited for the log got `ParseComplete`
and then `57014`. psycopg raised a `ValueError` at that.

**Cause.** A group that runs no read proves its catalog at its last message, so the error was that message's.

**Fix.** When the wait is given up, the group is run again, and now fails at the first message that needs the catalog.

**Test.** `LooseNamesTest.aParseThatTimesOutAsItWaitsForTheLogIsNotAlsoConfirmed`.
