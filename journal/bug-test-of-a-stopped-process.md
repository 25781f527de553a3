# The tests of a stopped process raced a signal and the pool

**Found by** reading them. None had failed by chance.

**Cause.** One test took home for stopped as soon as the signal had been sent, and two expected the whole pool to be free just after another test.

**Fix.** They wait for every thread to stop, and for a place in the pool. `VigilTest` also checks on a simulated clock that a stopped process's error is due within 4.75 s.

**A wrong turn.** We also raised the cluster's limit for that error from 5.5 s to 50 s, and took `VigilTest` to make up for it. A reviewer showed that it does not, since it times neither the real examination nor the ticks. The limit is 5.5 s again. The error is due after about 4 s, so a stall of under 2 s can still fail those tests.

**Tests.** `AbandonedWritesTest` and `VigilTest`.
