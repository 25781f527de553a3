# One client's hang-up stalled all writes of its role

**Found by** a tester of [the fix that caused it](bug-write-in-doubt-came-last.md).

**How it showed.** Beside a synchronous standby, one hang-up a second under a slow read cut its role's writes from 208 to 43 in 7 s. If that client had turned `client_connection_check_interval` off, they got `53000`, and a pinned bystander lost its session.

**Cause.** Home cannot cancel a busy process there, since it may be about to commit. It took the statement for a write in doubt, though no client had been given `08007`. And it could refuse a session that had its connection only by ending it.

**Fix.** The site says whether the client hung up as it closes the stream. Home stops such a statement as before, but nothing waits for it, as nothing would in PostgreSQL. A pinned session that has waited in vain gets `53000` for its statement, in the way that it would get a cancel's error.

| Option | Why not |
|---|---|
| Cancel a busy process | That can show a commit which no standby has. |
| Excuse only read-only transactions | A slow write, or a read in a plain transaction, would still stall the role. |

**Cost.** A write whose client hung up can commit after a later one, until it is stopped. The message that closes a stream has one more byte. If it is lost or a ping overtakes it, the role's writes still wait.

**Tests.** `AbandonedWritesTest.aClientThatHangsUpUnderABusyStatementHoldsUpNoOther` failed before. So did `WritesInDoubtTest.aSessionThatHasItsConnectionAlreadyWaitsForItsRolesWriteInDoubt`, which now also checks the error and the lock.
