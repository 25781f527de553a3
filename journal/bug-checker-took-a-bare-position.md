# The checker placed every commit wrongly once bare positions had become safe

**Found by** the full suite, in `FaultCheckTest`.

**How it showed.** In front of PostgreSQL the checker called 1,253 of 2,073 results wrong. Every commit's timestamp was too high by the same 29 MB, which was the server's position in its log.

**Cause.** The checker's witness learns the offset between positions and timestamps by handing in the position `0/1`. A bare position now gives a token of the present, since it may be of any server. The product was right, and its checker was not. We
first suspected that the offset had moved at the change of leader.

**Fix.** The witness names the server, and waits until two neighbouring positions give neighbouring tokens, which shows that the node knows that server. No check of the history changed.

**Test.** `FaultCheckTest.noPromiseBreaksInFrontOfPostgresWhileALeaderARelayAndALinkFail`, which failed twice of twice before the fix.
