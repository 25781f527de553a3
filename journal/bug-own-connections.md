# Home opened more connections than the manual allows

**Found by** a tester of the mirror.

**How it showed.** While it copied 300 tables on a machine of 8 cores or more, home had 17 or 18 connections of its own. The manual says fifteen.

**Cause.** Copies and comparisons had come to use twelve threads, each with a connection. The rest of the leader can have ten: the stream, its control, two for heartbeats, the keeper, the statistics, and four for the pool.

**Fix.** They share five threads. Long steps may take four, so a small table still does not wait for a large one.

**Cost.** A large table is compared on four connections, where it was up to eight. [Earlier runs](compare-and-repair.md) had 18 s against 12 for that difference.

**Test.** `HarmTest.manyCopiesShareAFewConnections`, which failed before.
