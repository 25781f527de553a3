# A transaction on a lagging standby kept a right that had been withdrawn

**Found by** a tester of sites with a standby.

**How it showed.** While a lock held up replay, a transaction went on reading a materialized view's column 24 s after its `REVOKE`.

**Cause.** Only the log can tell a lagging standby's reader of a `REVOKE`. The fingerprint left out the columns of materialized views, and a later query did not ask whether the log itself was fresh.

**Fix.** The fingerprint covers the columns of all relations. A later query waits up to 2 s for a log that is at most 2 s old, and otherwise gets `40001`.

**Cost.** A site that is cut off from home cannot finish its open reports.

**Test.** `StandbyTest.aWithdrawnRightReachesATransactionWhileReplayIsHeldUp`, and `GateTest` for the stale log.
