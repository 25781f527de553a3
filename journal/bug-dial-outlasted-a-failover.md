# Statements failed for 10 s more after a lost zone's standby had been promoted

**Found by** a tester's script for Patroni, which takes the primary's machine and the leading home node off the network.

**How it showed.** Patroni promoted the standby after 22 and 21 s in two runs, and writes were down for 31 and 32 s. In the run whose logs we kept, home saw the promotion at once, but had no offset for the new server for 12 s.

**Cause.** With a home node gone, offsets can be agreed only on the board. Its query to the old primary timed out after 15 s. The driver then closed the connection, and Java's TLS waited 15 s more for the server's last word. A dump of the threads showed that.

**Fix.** Home's own sockets wait 0.1 s for that word. In one run, writes were then down for 24 s, with the promotion at 22 s.

**A wrong guess.** We first blamed a dial to the old primary, since a promotion ended open connections but no dial. That stall is real, so a caller now goes on as soon as the host that it is dialling is replaced.
But with only that, writes were still down for 31 s in both of two runs.

**Cost.** A dial that was given up keeps its virtual thread and socket until its time is up.

**What is left.** The script asks for at most 5 s of errors, which is less than Patroni itself takes here. So it still fails.

**Tests.** `LinkTest.aDialToASilentPrimaryIsNotWaitedOutOnceThatIsReplaced` failed before. `ProbedSocketsTest.aClosingSocketWaitsOnlyBrieflyForTheServersLastWord` holds the socket's part, without TLS, and was not run before the fix.
