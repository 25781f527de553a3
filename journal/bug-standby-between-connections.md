# A standby counted as dead between two of the watch's connections

**Found by** a reviewer of [the fix for a successor that turns home away](bug-successor-out-of-reach.md), who wrote at once after the promotion, where the tester had waited 3 s.

**How it showed.** A standby stopped admitting home, ended home's connections, and was promoted. A write just after that was confirmed, and was only on the old primary.

**Cause.** When the watch lost its connection, it took the host for dead and dialled again 250 ms later. Replies did not wait for that.

**Fix.** If a standby's connection is lost, the watch dials again at once, and the look that replies wait for goes on. It ends when that attempt does, or a second after it began. In the same run the write then got `53000`.

**Cost.** Replies wait for one login when a standby's connection is lost.

**Test.** `FormerPrimaryTest.isNotConfirmedBetweenTwoConnectionsToAStandby`, which failed before.
