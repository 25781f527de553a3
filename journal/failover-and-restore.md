# Failovers, restores and the tokens that cross them

## An old primary that lives on

With a synchronous standby promoted, the old primary cannot confirm heartbeats, so seals stop, as designed. But then
every read was passed through, to that same old primary, which answered with its old rows for ever.

Only the successor's timeline gives it away. So each home node keeps a connection to every host of the URL, asks
standbys every 20 ms, and closes all connections to a host that has been overtaken. It remembers each host's last
timeline, so the successor's crash does not revive the old one. Timelines count only within one system identifier,
which `pg_upgrade` replaces. Asking all hosts before each passed-through statement would close the last 20 ms, at a round
trip between zones for every write. Only reads [now do so](what-a-reply-waits-for.md#an-old-primary).

## A token that survives a restore

A restored server uses old positions again, so a site that still holds a proof from the old one takes a new write's
position for one that it has passed.

| option | outcome |
|---|---|
| Use PostgreSQL's clock as the token | Two servers' clocks would have to agree. |
| Keep the offset in PostgreSQL, for the writer to add | A restore brings back an old offset. |
| Add the timeline | A restored disk keeps its timeline. |
| Fold a hash of the server into the token's 61 bits | About 15 bits are left for it. |
| **Add the server's start time, and compare it exactly** | Chosen. |

A site cannot tell a newer server from an older one, and need not. The write was confirmed before the token arrived, so
any proof from after that covers it. An unknown server therefore costs the session one strong read. The price is that
tokens from before a plain restart cost that too.

## Timestamps on an empty folder

The offset that keeps timestamps rising after a restore lives in home's folder, and went with it. A copy in PostgreSQL
is restored along with everything else, and the sites may have restarted too. So a new folder takes its offset from the clock,
at a gigabyte a second. A slower rate would have kept timestamps exact as doubles, but at 4 MB a second one restore's
leap of 4 GB takes 17 minutes to outgrow. Now that takes 4 s. Metrics round timestamps to a few bytes.
