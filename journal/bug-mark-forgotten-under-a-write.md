# A stale row was forgotten while its write was still under way

**Found by** a tester of stale saves.

**How it showed.** A connection read a row stale, and later sent the same read and a write together. A `DELETE` by key, or an `UPDATE` by another unique column, undid the missed commit in 8 of 8 tries. An `UPDATE` by primary key was refused, and the tests had tried only that.

**Cause.** A write is judged by the marks that held when it came, but marks were deleted by the present time. The repeated read ended its mark as soon as the log had resolved it. Home then asked the site about the write again, and got suspects without that row. Expiry had the same fault: a `DELETE` that waited for a lock until its read was 10 s old committed too.

**Fix.** `SessionReads.judgedBeforeNanos` gives the arrival of the session's oldest statement that is queued or under way. A repeat, expiry and the widening of marks all go by that time, so a mark is forgotten only if it had ended by then.

**Cost.** A mark that a repeat could not end stays until the next repeat or its expiry. Later writes still pass, since the repeat counts as a second read. The bounds on marks and reads are as before.

**Tests.** In `StaleRowLifetimeTest`, `aRepeatThatIsJudgedWhileAWriteIsUnderWayFreesNothingForThatWrite` and `aRowStaysStaleForAWriteThatWaitsForALockBeyondTheTenSeconds` lost the commit before. `norDoesOneThatIsJudgedWhileTheWriteWaitsItsTurn` covers a write that has not left the site yet.
