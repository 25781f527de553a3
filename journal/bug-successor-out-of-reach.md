# An old primary was used while its successor turned home away

**Found by** reasoning, when [failovers](failover-and-restore.md) were first handled, and shown by a tester of recorded histories.

**How it showed.** A standby's `pg_hba.conf` stopped admitting home, and it was promoted. Home gave a strong read from the old primary, and
confirmed a write that the new one never had.

**Cause.** Only the successor's timeline could give the old primary away, and a host that could not be asked counted as dead.

**Fix.** A server that refuses a login is not dead. While a listed host does so, the primary is not used. A former primary that has
been fenced by its `pg_hba.conf` does not count.

At first the primary stayed in use for as long as enough standbys streamed from it for that host to be among them. A tester showed that [the count proves nothing](bug-hidden-promotion.md).

The same tester found that a host which asks for a password that home lacks still counted as dead, since the driver reports that as a failed connection. It now counts as one that refuses us.

**Cost.** While a listed host refuses home's login, statements fail. The error says so.

**Test.** `FormerPrimaryTest.isLeftOnceAStandbyTurnsUsAway`.

## What has no fix

Take a standby that neither answers home nor streams. In one run its machine has died. In another it has been cut off, and promoted. Home and the old primary
get the same messages in both, so home does the same in both: it stops in both, or is wrong in the second.

Stopping takes one line: count every listed host that cannot be asked as one that refuses us. We built that, but our one run of it showed nothing, since its statement came before the watch's next look.
By the rule itself, the loss of any standby would take a healthy database away from all sites, until the standby was back or home had been restarted with another URL. So we did not keep it. It would still not be right, since a successor that the URL does not list leaves no trace at all.

A former primary that refuses home is in the same position: one that is fenced, and one that was rebuilt and promoted again behind its fence, send the same refusal.

Whoever wants that trade for writes has it already: with `synchronous_standby_names`, the old primary confirms none.
`FormerPrimaryTest.aFormerPrimaryIsStillUsedIfItsSuccessorWasNeverInReach` is expected to fail.
