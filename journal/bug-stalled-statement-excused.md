# A statement for which nothing was running was excused from its 5 s

**Found by** the simulator, in about one seed of 5,000 while it allowed 10 s after two faults, and shown by a tester of recorded histories.

**How it showed.** Home was paused, a quick read then waited for a silent standby, and home was paused again. The error came after 9 s. In the simulator, a
statement waited a second in the site and was sent just as PostgreSQL lost power, which takes 4 s to find.

**Cause.** At 3.5 s the site asks home about a statement. Home refused one that had not started, and any other answer counted as word that PostgreSQL was running it. But it
might be over, and wait for a standby, a look or a token. Or it might have gone to a dead machine.

**Fix.** Home's answer now names the statements that have stalled, and the site ends those at 4.6 s unless bytes are still coming. One has stalled if PostgreSQL had
answered it by the first notice and home still holds the answer, or if PostgreSQL's machine has left a packet unacknowledged and sent none for 1.2 s. The site asks every 100 ms, and both ends then repeat
a short message that may have been lost. A silent standby is waited for 1 s, where it could be 2.

Having home end such a statement itself was simpler, but its last word can be lost, or home can be paused before it is due.

The simulator's client now allows 5 s whatever the faults. Without the fix, 3 of 400 seeds failed that. With all but the repeats, 1 of 1,200 did. With all of it, none of another 1,000 was late.

**Cost.** A write that has committed, and whose answer is still held at 4.6 s, gets `08007` where it would have been confirmed late.

**Tests.** `TunnelTest.aStreamForWhichHomeRunsNothingEndsWithinFiveSeconds`, `SilenceWatchTest` and `RoutedRunTest`.
[What remains](bug-checker-allowed-late-answers.md#why-5-s-cannot-hold-for-a-statement-that-was-running) is a statement that really was running.
