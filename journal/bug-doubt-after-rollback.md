# A transaction that had been rolled back got `08007`

It was known from reading. If the connection was lost after a pipeline's `ROLLBACK` had been answered, and before its `Sync` was, the client was told that the transaction may have committed.

**Cause.** The site forgot a transaction's writes only at the `ReadyForQuery`.

**Fix.** It forgets them at the answer to a whole `ROLLBACK`, unless something before that may have committed. It costs nothing.

**Test.** `OutcomesTest.aLossAfterARollbackThatWasAnsweredLeavesNoDoubt`.
