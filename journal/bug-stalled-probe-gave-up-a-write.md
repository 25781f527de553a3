# A slow write got `08007` when only home's probe had stalled

**Found by** a tester of [the fix that caused it](bug-hung-proxy-kept-rows-locked.md).

**How it showed.** A healthy write of 9 s got `08007` after 6.6 s while `pg_database` was locked, or the probe's own process was stopped.

**Cause.** Home judged by that one connection whether PostgreSQL had fallen mute.

**Fix.** While the probe owes an answer, home also asks for a look at the catalog, which has another connection and reads neither `pg_database` nor `pg_stat_activity`. An answer to either is a sign of life. A proxy that hangs for the node holds up both.

**Cost.** Up to ten more looks a second, only while a held write and the probe are both overdue. The write is still given up if both connections are held up for 4 s, which home cannot tell from a hung proxy.

**Test.** `StalledProbeTest` got `08007` before. `HungProxyTest` still passes.
