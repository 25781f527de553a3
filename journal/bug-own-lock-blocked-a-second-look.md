# A transaction's own lock blocked its second look

**Found by** a tester of ordinary clients.

**How it showed.** A session got a kept answer or a standby's, while another connection wrote some other row of that table. It then ran a function or a `DO` that locked the table exclusively and updated it. The commit waited for 2 s with the lock held, and failed with `40001` or `53000`, in 14 tries of 64. With a plain `LOCK` it was 1 of 48.

**Cause.** Only PostgreSQL can look at such an answer again. That look left beside the statement that locked, or after it, and so waited for the transaction, whose commit waited for the look. A plain `LOCK` mostly got by, as the log showed that the updated row was not among the changed ones.

**Fix.** A statement that may lock a table now waits for those looks before it is sent, as a migration already did. That is a command with the word `LOCK`, `TRUNCATE` or `CALL`, and a call of any routine that may write. We first meant to search the routine's body, but sites have only the bodies that triggers and the like reach. No rule for judging a write has changed, and the look still begins after its read, so it finds all that the read has missed. The tester's script then passed all of its 176 transactions.

**Cost.** Such a statement waits one round trip for every four of its session's kept answers that the log has not cleared, even if it locks nothing. If the look finds no free connection, or waits for another's lock, the statement is sent after 2 s.

**Still open.** A lock that a trigger takes, or computed SQL in a `DO` that hides the word, is not foreseen. Holding back every write to a table with a trigger would cost far more writes a round trip. We did not try it.

**Test.** `SecondLooksTest.aTransactionMayLockTheTableThatItsSessionHasRead` holds the log, so that only PostgreSQL can look. `butItStillFailsIfThatReadWasStale` is its control, and `aTriggerMayTakeThatLockToo` shows what is open.
