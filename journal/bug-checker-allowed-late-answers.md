# The checker allowed 15 s and reported 5

**Found by** a review of the checks against the promises.

**How it showed.** In front of PostgreSQL, any write or passed-through read could take 15.25 s, and was counted under "a
statement is answered within 5 s".

**Cause.** Such a statement may wait for the locks of a transaction whose node was lost, which last up to 10 s. The
allowance was given to all of them, with or without a fault.

**Fix.** A statement that takes longer than 5.25 s is now a breach, unless a node was killed, paused or cut off while it
waited or just before. It is then counted on a line of its own, and must end within 10 s of that fault's start. The
checker infers the lock from the fault and does not see it, because it reaches PostgreSQL only through the nodes that it
is breaking.

That first let a fault excuse a statement which was late before the fault began, so one could take 15 s after all. It no longer does, and the report
names the quarter second that the client's own thread is allowed.

**Test.** `JudgeTest.inFrontOfPostgresOnlyALostNodesLocksExcuseALateWrite`.

## Why 5 s cannot hold for a statement that was running

An earlier wording promised an answer or an error within 5 s "unless a live home is still running it". Take two runs that
are alike until 4.9 s, with a statement that PostgreSQL is running. In one, home goes on, and the statement must be left to
finish. In the other, home dies then, and the error is due at 5 s. A site that is 250 ms away has heard nothing by 5 s that
differs between them, so it does the same in both. It must either end every long statement or be late in the second run.

What can be chosen is how late. The site waits out 4 s of silence, and a shorter wait would end long migrations at every
pause of home or the link, with `08007`. So the promise names the case: a later failure ends such a statement within 5 s
of that failure. `TunnelTest.aStreamWhoseHomeIsLostAfterVouchingForItEndsWithinFiveSeconds` is expected to fail.
[One deadline](one-deadline.md) has the mechanism.

That wording also counted a pipeline's time behind statements that failed because home was out of reach. We sent 256 pipelines of up to 300 reads, cold reads, writes and transactions, 0 to 6 s after the only home node had been
paused or killed, in front of PostgreSQL and of the built-in database. The slowest had its last answer after 4.3 s.
