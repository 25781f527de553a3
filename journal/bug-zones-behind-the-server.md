# A site missed a short change of offset, and an update of the zone files

**Found by** reading, when sites were first made to [follow the server's zones](time-zones.md).

**How it showed.** We gave a PostgreSQL its own zone files. With one week of +05 added to Dubai, a site was an hour off
in that week. With Dubai's file changed while the server ran, the site still gave the old time 100 s later, both by
running the query and from a kept answer, where a new session of PostgreSQL gave the new one.

**Cause.** The server gives no version of its rules and no list of their changes, so home samples them. It sampled
every four weeks, and once an hour.

**Fix.** Home samples every three and a half days. In the files of 2025b and 2026c the shortest offset that is undone
again lasts four days (Freetown, 1939), and the next shortest a week. Each minute it also hashes every zone's offset in each
week of three years, and reads all again if that differs. The second case then came right after 66 s.

| option | |
|---|---|
| Sample finely from the start | It took 4 to 6 s where the coarse pass takes 2, on a busy machine, and the mirror waits for it after each restart of PostgreSQL. So at first the fine pass followed a minute later, which left [a bug](bug-zones-at-the-start.md). |
| Glance with every seal | A glance took 65 to 135 ms. |
| Read the server's files | It takes a superuser, and managed services have none. |
| Pass every zone but UTC through | The answers could not be kept either, and JDBC sends the machine's zone. |

**Still open.** An update under a running server takes a minute to show, or an hour if it changes only other years. We see no fix. PostgreSQL
gives no sign of it, and only a new session reads the files, so the 2 s bound would take a new connection and a tenth of a second every 2 s, and all
years would take over 2 s each time. Passing such reads through would not help either. A pooled connection keeps the rules that it has used, as any session of
PostgreSQL does. A restart of PostgreSQL ends both.

We then built the glance each second, and both it and passing through failed. Each column is one run on a busy machine, with Dubai's file changed under a running PostgreSQL 18:

| | each minute | each second |
|---|---|---|
| A change of this year shows in the site after | 33 s | 3.7 s, which is still over the bound |
| A change in 2034 shows within 20 s | No | No |
| PostgreSQL's cores, with no client at work | 0.06 | 0.22 |
| A new session's read that is passed through afterwards | Old rules | Old rules |

The last row is from a pooled connection that had used the zone. A site can keep such an answer, and it then lasts until its tables are written. Replacing the pool's connections at an update would narrow that.
That was [built later](bug-pool-kept-old-zones.md). The first two rows stand.

**Cost.** PostgreSQL spends a tenth of a second each minute, and a few seconds each hour.

**Test.** `ZoneReaderTest`, with `anUpdateDoesNotShowBeforeTheNextGlance` as an expected failure. It cannot change the machine's files, so it changes our side.
