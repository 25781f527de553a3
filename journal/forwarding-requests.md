# Sending the request home

## The problem

A request that writes pays a trip for each statement. At 150 ms from home, Directus took 2.7 s to create an item and Keycloak 3.5 s to delete a user, against 0.18 s with the application at home and the user far away.
No proxy of SQL can mend that, since each reply has a count, an id or an error that only PostgreSQL knows. So the request goes home, and the hard part is the page after it, which the far application serves with no token.

## The way there

The tunnel that carries SQL already starts no stream twice, whatever restarts, and spreads its streams over the gateways. Forwarding uses a second one, with its own services, thread and paced queue. Only home nodes with `--app` answer it.
Heads cross parsed, and are written anew at the other end, so that only one parser decides where a body ends.

A connection to the application is reused for half a second only. Other proxies keep one for long, and send a request again when it meets the server's close, which we may not do.

## The page after it

These were compared by reasoning. Only the last was built.

| option | against it |
|---|---|
| Only a cookie | Keycloak takes no middleware. |
| Raise the site's floor as the response comes | Every read of the site would wait for the log after every write, as with [one token for all tables](shared-token.md). |
| Hold the response until every cache has the log | A write would wait for a slow cache. |
| **Each cache raises its floor when its log has come, or when told to after 30 ms** | Chosen. |

The floor rises even when the log is on time, since a cache may otherwise answer from an older result.

The plan was one token after the head and one at the end. But a page may be loaded because of an event in a stream, or a message on a WebSocket. So home sends every piece at once and follows it with a token, at most each 10 ms, and the cache holds it.
Only the middle of a body with a stated length needs none. A 502 for an application that died is covered too, as it may have committed first. If no token can be had, 2.1 s of waiting does as well.

MLflow's server sends a head and its body apart, which cost 1.85 tokens a request, each with a seal. A head's token now waits 2 ms for the body, which left 1.26.

### A cache that does not answer

A paused cache wakes with both the word to raise its floor and the user's next read in its sockets, on different threads. In the model, 33 of 40 seeds then gave a stale read.

| option | against it |
|---|---|
| Wait for it, until the 2 s bound covers the write | A dead cache would add 2 s to every write. |
| A lease from each forwarding cache, without which reads are strong | Any pause of 50 ms in one cache would send the whole site's reads home. |
| **A read waits until the floor's thread has lately read its sockets** | Chosen. It costs two volatile reads, and a timer in sites that forward. |

On real processes, one read of 2,856 still missed its write after a pause. A site drops a silent member within a second, but its proofs last for two, and the model had fixed members. With pauses of 0.8 to 1.4 s, all 16 reads were stale.
A cache now also tells those that were members within 3 s, and none of the 16 was.

That leaves a cache which its neighbours cannot reach while its clients can. Under `fault cut NODE`, 24 of 1,807 reads missed their write. The shared token has the same gap, and closing it takes one of the first two options.
Such a cache cannot tell that cut from its neighbours' death, and they cannot tell it from its own. Waiting only until its last proof has run out would cost one stall for each death, but misses the cache that still reaches home.
So it is a known issue, with a test in `HoldTest`.

## Memory

The tunnel's window is 4 MB a stream, so a thousand slow downloads would have held 4 GB. A body's window is now an eighth of what is free of 32 MB. It first counted bytes only, and chunks of one byte could then queue four million objects. Each piece and each header now also counts for 256 bytes.

## A thin link

These are runs of 10 to 12 s at 50 Mbit/s and 150 ms, with three gateways, on a busy machine. With no transfer, an SQL write's p95 was 165 to 172 ms, and that of the log's lag 58 to 117.
One download or upload ran at 4.4 to 5.3 MB/s and left the log as it was, while the write's p95 became 172 to 218 ms. With no cap it ran at 21 MB/s. Forty clients that fetched 192 KB again and again did worse:

| | p95 of the log's lag | p95 of an SQL write | Six long downloads next |
|---|---|---|---|
| Each stream sends its first 256 KB at once | 928 ms | 943 ms | Not run |
| A node sends 1 MB a second so, and paces the rest | 369 and 222; 66 in the next 12 s | 515 and 254; then 188 | At most 0.2 MB/s each |
| Nothing is sent again while it is still queued | 1,014; then 131 | 265; then 212 | Up to 1.8 MB/s each |

The last was a fault of the tunnel, and so of SQL's too. Nobody acknowledges the rest of a closed stream, so the streams behind it took the silence for loss. In the model, 1 MB crossed 3.7 times.

The first seconds are still bad. We guess that each of three gateways must overflow the link once to learn its size, but have not shown it.

## The balancers

With its default rule, nginx ran a `DELETE` twice when a cache was killed. HAProxy repeated nothing, but hung up with no status unless the request was the first on its client's connection, which invites a browser to send it again.
We had expected `option http-server-close` to prevent that, and it did not. Its rules now pass such requests through a listener of its own, where each is a first.

## Applications

Each ran three times over: at home, on a site of two caches, and on a hot standby that followed over the same 150 ms. Real TCP crossed a device that delayed its packets. MLflow was new to us. Eight users wrote and then read their write.

- Keycloak cannot start on a standby, so it was started on the primary and then switched. Its cache of users was off everywhere, since its servers formed no cluster.
- Wagtail's editor writes on a `GET`. That is an error on a standby, and only slow in a site. Both got a rule for that path.
- Wagtail's search index deadlocked at home under eight editors, so its updates were turned off. We first blamed some missed deletions on that. But home showed them too: our client had kept a cookie with an old message in it.

These are medians of 12 calls in ms, with the ways taking turns, on 32 cores with a load of 20 to 60. The last column is one call. The pages under faults were counted before [the followers' seals](bug-followers-asked-for-no-seal.md) were mended, when writes took up to 1.21 times as long as from home.

| | Forwarding | All at home | Standby and nginx | A site with no forwarding |
|---|---|---|---|---|
| **Directus 11.3** | | | | |
| Read: activity | 14 | 167 | 12 | 9 |
| Read: item | 14 | 162 | 11 | 11 |
| Read: list | 13 | 162 | 10 | 8 |
| Read: own profile | 18 | 164 | 14 | 10 |
| Read: search | 13 | 162 | 11 | 8 |
| Write: create | 198 | 188 | 182 | 2377 |
| Write: delete | 174 | 162 | 162 | 476 |
| Write: log in | 671 | 659 | 660 | 1126 |
| Write: update | 185 | 172 | 172 | 835 |
| **Keycloak 26.4** | | | | |
| Read: list | 42 | 231 | 36 | 60 |
| Read: roles | 12 | 160 | 11 | 14 |
| Read: search | 21 | 167 | 17 | 17 |
| Read: user | 16 | 164 | 14 | 20 |
| Read: userinfo | 22 | 163 | 19 | 20 |
| Write: create user | 179 | 163 | 163 | 721 |
| Write: delete user | 190 | 173 | 174 | 4134 |
| Write: log in | 260 | 250 | 248 | 1607 |
| Write: refresh | 184 | 168 | 168 | 551 |
| Write: update user | 178 | 164 | 163 | 355 |
| **MLflow 3.10** | | | | |
| Read: experiment | 17 | 164 | 13 | 14 |
| Read: list | 17 | 176 | 15 | 16 |
| Read: metric history | 11 | 161 | 10 | 9 |
| Read: model | 18 | 168 | 18 | 15 |
| Read: run | 23 | 170 | 22 | 21 |
| Write: create experiment | 179 | 163 | 164 | 629 |
| Write: create run | 185 | 171 | 172 | 547 |
| Write: log batch | 205 | 185 | 187 | 1767 |
| Write: register model | 177 | 165 | 165 | 536 |
| **Wagtail 7.3** | | | | |
| Read: dashboard | 48 | 219 | 54 | 56 |
| Read: editor | 289 | 355 | 354 | 1617 |
| Read: explorer | 81 | 282 | 80 | 102 |
| Read: history | 58 | 242 | 52 | 68 |
| Read: login form | 10 | 170 | 11 | 16 |
| Read: public page | 26 | 193 | 29 | 43 |
| Write: create draft | 227 | 212 | 213 | 3226 |
| Write: delete | 252 | 233 | 236 | 10401 |
| Write: log in | 411 | 387 | 378 | 1509 |
| Write: publish | 294 | 290 | 287 | 4487 |

The targets were 1.1 times home's for each kind, a third of it for the mix, and under 15 ms added at p95. MLflow's batch misses the first, at 1.11. Wagtail misses the second, at 0.43, since its pages take up to 80 ms of its own work and its editor goes home.
The p95 was 13.7 to 16.1 ms in eight series, with a median of 10. On a quiet machine it was 10.7 to 11.9 at 80 requests a second, 12.1 to 14.3 at 660, and 26 to 46 in the first 12 s of new processes at 1,100. A look is 0.9 ms of that and a seal about 4. Reads beside those requests had a p99 of 1.2 to 1.9 ms.
The TCP proxy was HAProxy over BBR. With responses of 20 KB and 1% loss it added 172 ms at the median even on an open connection.

With a small application of our own, forty users and 1% loss, no request ran twice and none that got a 503 ran. In one run, no read of 29,000 missed its write while the log stalled, partitions lagged, a cache was paused, the site was cut off, or caches and gateways were killed or stopped.
A second run found the gap after a pause. Stopping a node failed no request that it had taken.

## Left

- The recipes for Django, Rails and Prisma sign their cookies, and so ignore the cache's. Accepting it would let any visitor hand in a token.
- A request that a killed gateway had gets its 502 only after 4 s of silence.
- Every token is told to every cache of the site, which was not measured beyond two.
