# Statements failed for 10 s more after a lost zone's standby had been promoted

**Found by** a tester's script for Patroni, which takes the primary's machine and the leading home node off the network.

**How it showed.** Patroni promoted the standby after 22 and 21 s in two runs, and writes were down for 31 and 32 s. In the run whose logs we kept, home saw the promotion at once, but had no offset for the new server for 12 s.

**Cause.** With a home node gone, offsets can be agreed only on the board. Its thread was dialling the old primary, which takes 10 s to fail at a machine that is off. A promotion ended open connections, but no dial.

**Fix.** With several hosts in the URL, each of home's own dials runs on a thread of its own. Its caller goes on as soon as that host is replaced.

**Cost.** A dial that was given up keeps its virtual thread and socket until its time is up.

**What is left.** The script asks for at most 5 s of errors, which is less than Patroni itself takes here. So it still fails.

**Test.** `LinkTest.aDialToASilentPrimaryIsNotWaitedOutOnceThatIsReplaced` failed before.
