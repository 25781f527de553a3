# `postgres resume` did not end a pause that the leader had never heard of

**Found by** reading, when [planned stops](planned-stops.md) were written.

**How it showed.** A former leader is frozen during its pause, and a node that started since takes the `resume`. Once the first wakes, statements wait until its time is up.

**Cause.** A notice overruled only the one that its node was obeying. We had rejected ordering notices by the operator's clock or by a counter.

**Fix.** Each message gives the age of its notice, on its sender's own clock. A node overrules a pause that is older than its own notice. A delay on the way makes a pause seem younger, so it can never cost a new one.

**Cost.** Statements can wait for a second or so after the former leader wakes, until it has been told.

**Tests.** `PauseRelayTest.aLeaderThatNeverHeardOfItEndsItToo`, and `anEarlierResumeEndsNoLaterPause` for the other direction.
