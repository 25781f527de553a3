# The tests of a stopped process raced a clock

**Found by** reading them. None had failed by chance.

**Cause.** Each try gave a whole cluster 5.5 s for an error that is due after about 4 s, so a stall of under 2 s would have failed the build. One test also took home for stopped as soon as the signal had been sent, and two expected the whole pool to be free just after another test.

**Fix.** The cluster's tests wait for the error while the process stays stopped, for every thread to stop, and for a place in the pool. `VigilTest` checks on a simulated clock that the error is due within 4.75 s. The expected failures keep the 5.5 s, since a stall cannot make them pass.

**Cost.** No test now times the examination's own queries on a real cluster.

**Tests.** `AbandonedWritesTest` and `VigilTest`.
