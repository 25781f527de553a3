# A rejected certificate, or a replica that the URL does not list, hid a promotion

**Found by** a tester of [the fix for a successor that turns home away](bug-successor-out-of-reach.md).

**How it showed.** A listed standby was promoted, and home went on confirming writes on the old primary. In one run home rejected the standby's certificate. In the other the standby refused home's login, and another replica streamed from the primary.

**Cause.** The driver reports a bad certificate as a lost connection, so that host counted as dead. And WAL senders were only counted, so any replica made up the number.

**Fix.** A failure that is about a certificate, on either side, now counts as a refusal. And while a listed host refuses home, no other is used, unless it is a former primary, which is often fenced in that way.

We first kept the count, and remembered how many more senders a primary had had than the listed hosts could explain. That failed for a home node which started after the promotion, and for a replica that came later.
Either shows one sender and one host that refuses home, just as if that host streamed. A role without `pg_read_all_stats` cannot match senders to hosts, and behind a proxy nobody can. Since the count proves nothing, we deleted it.

The fix for TLS then lost the case of a wrong name for a while, since the driver's message has the verifier's class in it, which had changed. The test caught that.

**Cost.** A listed standby that refuses home's login, even for lack of connections, fails all statements until it lets home in, is stopped or is taken out of the URL. The error quotes it. Home keeps its connection to a standby, so only a restart of either brings that about.
Unlike [silence](bug-successor-out-of-reach.md#what-has-no-fix), a refusal does not come of losing a machine.

**Tests.** In `FormerPrimaryTest`, `isNotUsedBesideAStandbyWhoseCertificateWeReject` and `isNotUsedWhileItsSuccessorTurnsUsAwayThoughAnotherReplicaStreams`, and `SuccessionTest.noOtherHostIsUsedWhileOneTurnsUsAway`.
