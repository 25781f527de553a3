# A row kept a label that had gone to another, if home reconnected before its commit

**Found by** the engineer who fixed [a label that was renamed unseen](bug-label-renamed-unseen.md), by reasoning, and shown by the next.

**How it showed.** While home was paused, the label `a` was added, written by a transaction that stayed open, renamed to `b`, and added again. Home resumed, and its WAL sender was ended. After the commit the site
said `a`, and PostgreSQL `b`.

**Cause.** Home distrusts new labels in the rows of transactions that are older than its knowledge of them. Which labels were new was kept only in memory.

**Fix.** A slot keeps the catalog as each transaction that it has yet to deliver saw it. So a label that can have changed after such a row was written is no older than the slot's `catalog_xmin`, and a new connection
takes those labels for new, in the rows of transactions that are older than the last seal. At first it did so for all that it had missed, which took a table out for a moment after a plain restart. Storing the list would have been more exact, but it is one more stored format.

**Cost.** One query for each connection, if any table has an enum.

**Test.** `WrongRowsTest.aRenamedLabelIsNotServedWhenHomeHasConnectedAgainBeforeItsCommit`.
