# Logins waited 4 s for a home node that had fallen silent, while two others served

**Found by** a tester of the fix by which [every login asks home](bug-defaults-of-a-moment-ago.md). It was a regression of that fix.

**How it showed.** The leader of three home nodes was paused for 6 s. At a site 250 ms away, all 20 logins that were under way got `57P03`. With the leader killed they took about 4 s, where they had taken under one.

**Cause.** A site doubts a home node after 1.2 s, but gives up its streams only after 4 s, because a statement may be running there. A login's question was treated like a statement. The try that followed came too late for the login's own limit.

**Fix.** A question changes nothing, so `Question` puts it once more, to another node, as soon as the first is in doubt and another answers. That covers looks, tries and verifiers alike. Asking again after a fixed time would have been
shorter, but would try each login twice on a server that is merely slow.

**Cost.** In such a fault PostgreSQL may see one login twice. In the tester's script no login now fails, and the slowest took 2.7 s, on a busy machine.

**Test.** `GatewayTest.aLoginGoesToAnotherHomeNodeIfTheOneThatWasAskedFallsSilent`, which failed before.
