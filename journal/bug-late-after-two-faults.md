# A read that had waited for home took over 5 s if home was lost again

**Found by** the simulator, in 6 of 10,000 seeds. It was not shown on a real cluster.

**How it showed.** Home or the link failed, and a plain read waited in its site for 3 to 4 s. Home came back, the read was passed through, and a second fault
followed within moments. At 5 s the client had neither an answer nor an error.

**Cause.** Two waits began anew when the read was sent, and did not count what it had waited before.

- A stream that opens late is given 0.7 s, so that home can find a connection before it hears that the stream is overdue. The whole grace of 0.6 s came on top of
  that, which made up to 5.45 s. That was seeds 2412, 4600, 6749, 9564 and 9776 of `ec476339`.
- The answer of a read that fell back is [kept until the site's log has reached its token](convoys.md), for up to 2.5 s. In seed 9959 the read had waited 3.1 s
  already, and the link was cut between its answer and the log. The answer lay in the site for the rest of its time.

**Fix.** The time that a late stream is given now comes out of its grace, so it ends by 4.9 s unless home has said that PostgreSQL is running its statement. An answer waits for the log only until the
statement's 4 s are up.

Refusing whatever has waited 3.5 s would also have kept the bound, but would fail the reads that home now answers just after it has come back.

**Cost.** For a statement that is sent after 3.85 s or more, home's word has 0.45 s to arrive, where it had a second. A read that follows a late answer may wait for the log itself.

**Tests.** `TunnelTest.aStreamThatOpensAtTheLastMomentEndsInTimeUnlessHomeRunsItsStatement` and `CatchUpTest`. The seeds are not kept as tests, since any change of the code gives a seed another run.

**What is left.** With these fixes and [that of the tokens](bug-token-died-with-its-home-node.md), seeds 1 to 10,000 passed. Of seeds 10,001 to 17,000 on `5ab28c00`, one failed. In seed 14854 a write waited 2.8 s for a connection
through two restarts of PostgreSQL. It had one when home heard that it was overdue, so home vouched for it. PostgreSQL ran it at 3.8 s, and the link was cut at its commit. That is the known issue of
[a failure while a statement is running after 3.5 s](bug-checker-allowed-late-answers.md#why-5-s-cannot-hold-for-a-statement-that-was-running), which the simulator does not excuse.
Home had vouched 0.15 s before the statement started, while it still held it back. Counting that as a stall should end this seed in time, but not one whose cut comes a moment later, so we did not try it.
