# A home node that had missed the way back stopped the others

**Found by** a tester of the operator's tools. It is open, and loses nothing.

**How it showed.** A mistaken promotion was undone as the manual says, while one of three home nodes was down. When that node returned, every statement got `53000`, with the advice to go back once more.

**Cause.** Going back only erases the record of the promotion. The absent node still has it, and [running nodes take what is news to them](bug-leader-missed-a-failover.md).

**Why it is not fixed.** These were reasoned through, and none was built.

| option | why not |
|---|---|
| Forget a successor once it is a standby | It may follow a later primary that the URL does not list. The old primary would then be used, and writes lost. |
| Ignore news of a host while it is a standby | The same news would be taken at that standby's next restart, so the outage would only come later. |
| Record the way back, and let that outrank the promotion | It should work, but needs a new format, and an order among records whose mistakes would lose writes. |

**Test.** `SuccessionTest.aHomeNodeThatMissedTheWayBackBringsNoOldFailoverWithIt` is expected to fail.
