# A cluster that was never ready, a replica that did not start, and a COPY that spun

**Found by** us, once each, while measuring: see [start-up](start-up.md) and [bulk commits](bulk-commits.md). No log of the first two was kept.

**What we tried.** Besides the 178 starts of that time, we founded 7 clusters of three in a random order, and killed and started their replicas 55 times at random moments, also while they were
starting. All were ready within 7.3 s of the last start. We ran 5 rounds of six `COPY`s side by side, of 150,000 rows each into three indexed tables, with keys both interleaved and apart. The slowest round took 2.5 s.

**What has changed since.** A replica that waits now says why in its log and its `/readyz`, so a next time would leave its cause. The `COPY`'s look ahead has had a budget of 2 µs a row since it was seen.

**Not shown again, and so not fixed.** There is no test.
