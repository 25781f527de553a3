# A rejected certificate, or a replica that the URL does not list, hid a promotion

**Found by** a tester of [the fix for a successor that turns home away](bug-successor-out-of-reach.md).

**How it showed.** A listed standby was promoted, and home went on confirming writes on the old primary. In one run home rejected the standby's certificate. In the other the standby refused home's login, and another replica streamed from the primary.

**Cause.** The driver reports a bad certificate as a lost connection, so that host counted as dead. And WAL senders were only counted, so any replica made up the number.

**Fix.** A failure that is about a certificate, on either side, now counts as a refusal. And `Followers` remembers how many more senders a primary has had than the listed hosts could explain. That many must stream as well while a host refuses home.

We first thought of noticing any fall in the count. By reasoning, that stops a primary for good whenever a base backup ends, a tool checks on the server, or another listed standby dies. So only a surplus counts, and only one that has lasted a second, among senders whose
name does not say `backup`.

**Cost.** While a listed host refuses home, the loss of an unlisted replica fails statements too, until it is back or the login is mended. Nothing changes while every listed host lets home in.

**What has no fix.** A home node that starts after the promotion sees one sender and one host that refuses it, exactly as it would if that host streamed and there were no other replica. A server tells nothing of its state before the login. Addresses would
tell them apart only for a role with `pg_read_all_stats`, and not behind a proxy or on one machine.

**Tests.** `FormerPrimaryTest.isNotUsedOnceAStandbyWhoseCertificateWeRejectHasLeftIt` and `SuccessionTest.aReplicaThatTheUrlDoesNotListDoesNotStandInForAHostThatTurnsUsAway`.
