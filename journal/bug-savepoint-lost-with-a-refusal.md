# A savepoint that the site had made was lost with a refusal

**Found by** a tester of clients.

**How it showed.** `BEGIN; SAVEPOINT a; UPDATE` on a full pool got `53000`, which says that nothing was done. `ROLLBACK TO a` then got `3B001`, so the transaction could not go on.

**Cause.** The site forgot its own part of the transaction as it handed that over. When nothing came of it, it kept only that a transaction had failed.

**Fix.** The site keeps a copy until PostgreSQL's first reply, and takes the transaction back if the group fails before that. After any reply it does not: the client may have seen a write succeed and made another savepoint
of the same name, and going back to the older one would lose that write in silence.

**Test.** `CancelsTest.aSavepointOfTheSitesOutlastsAStatementThatGotNoConnection`.
