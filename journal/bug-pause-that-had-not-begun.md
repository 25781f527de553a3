# A strong read was answered just after home was paused

`SessionsTest` pauses the only home node, and expects a read with `max_staleness = 0` to fail. Once, in a whole run of the suite, it was answered.

**We have not proved the cause.** It did not happen again in 123 rounds beside the rest of that run. `fault pause` returned as soon as `kill` had. But a
process only stops once the thread that got the signal has had a core, and its other threads run on until then. On that machine, under the suite,
1,866 stops of a small process took up to 15 ms to show, and the suite's own JVMs stalled for up to 31 ms. The read needed 20 ms to reach home.

`fault pause` now returns only when the kernel shows the process as stopped. The test is unchanged. If it fails again, the read was really
answered without a proof, and that is a bug in the cache.

The same run met a test's own fault. `StaleRowsTest` compared the site's order for `ORDER BY total` with PostgreSQL's while all totals were equal.
It now asks PostgreSQL to break the ties by key, and still tells the stale order from the fresh one.

**A third failure of that run is unexplained.** In `StalledProbeTest`, the second write to a new cluster never came to wait for its row's lock. The
test does not show what its client was told, so we cannot tell a refusal from a hang. It did not happen on 80 more clusters, twelve at a time.
