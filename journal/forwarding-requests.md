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

MLflow's server sends a head and its body apart, which cost 1.85 tokens a request, each with a seal. A head's token now waits 2 ms for the body. Wagtail's server also writes twice, and then took 1.02.

### A cache that does not answer

A paused cache wakes with both the word to raise its floor and the user's next read in its sockets, on different threads. In the model, 33 of 40 seeds then gave a stale read.

| option | against it |
|---|---|
| Wait for it, until the 2 s bound covers the write | A dead cache would add 2 s to every write. |
| A lease from each forwarding cache, without which reads are strong | Any pause of 50 ms in one cache would send the whole site's reads home. |
| **A read waits until the floor's thread has lately read its sockets** | Chosen. It costs two volatile reads, and a timer in sites that forward. |

That leaves a cache which its neighbours cannot reach while its clients can. Under `fault cut NODE`, 24 of 1,807 reads missed their write. The shared token has the same gap, and closing it takes one of the first two options.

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

With a small application of our own, forty users and 1% loss, no request ran twice and none that got a 503 ran. No read of 29,000 missed its write while the log stalled, partitions lagged, a cache was paused, the site was cut off, or caches and gateways were killed or stopped.
Stopping a node failed no request that it had taken.

## Left

- The recipes for Django, Rails and Prisma sign their cookies, and so ignore the cache's. Accepting it would let any visitor hand in a token.
- A request that a killed gateway had gets its 502 only after 4 s of silence.
- Every token is told to every cache of the site, which was not measured beyond two.
