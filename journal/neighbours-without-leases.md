# Neighbours without leases

## The problem

A role's write was promised to show at every cache of its site, with no token. [Leases](leases-between-neighbours.md) kept that promise, and three things were wrong with them.

- **They broke the first promise.** A confirmation waited up to 10 ms for the other caches, and up to 2 s at a cache that its site might not know of.
- **One cache stalled all the others.** While one was paused or dead, every read of the site waited for a proof from home: 230 ms, for two or three seconds.
- **They grew with the square of the site.** Each cache asked each other every 4.7 ms. For 150 caches that comes to 9.5 million messages a second, and the notices to 1.8 million more.

They did not even keep their own promise. With the relay cut off from one rack, 302 of 461 reads missed the write.

No design can keep both promises. If the writer may not wait for a silent cache, that cache has to stop answering whenever it is unsure, and then it depends on the others. So we changed the promise: on one cache a role reads its own writes, and through another it needs the token.

## Notices

`WriteNotices` sends each write's token to the relay, which passes on the highest of each role. Nothing is acknowledged, and the reply leaves at the same moment. `RelayPace` lets the relay send at once when it is idle, and otherwise allows 50 µs for each cache between two batches. So a site of 2 passes a notice on at once, and one of 150 every 7.5 ms. In the test, 5,000 writes a second at 150 caches take about 25,000 messages, where the notices alone took 1.5 million.

The cost is that a large, busy site hears later than its log arrives, so there the notices add little.

## A forwarded write's next page

This has to stay exact, since the application at home knows nothing of tokens. The response may wait, though, and there is a way out that hurts nobody else: a cookie by which the balancer forwards that one user until the 2 s bound covers the write.

So the question is only when the cookie can be left out. That takes the word of every cache that could still answer from before the write, which is every cache with a proof of freshness below its token.

| Who that could be | How the relay knows |
|---|---|
| A member, or one that was dropped a moment ago | It remembers each heartbeat for 2.2 s, by ticks, which a pause can only lengthen. |
| One whose first proof is on its way | It counts from the heartbeat, and not from the proof. A later heartbeat's probe leaves after the write. |
| One that has a proof from this node's earlier term or process | It vouches for nothing in its first 2.2 s. |
| One that follows another relay | Each pushed piece of the log says whether home has given any other relay of that site a proof in the last 2.2 s. |
| One that has a proof from the last leader | A leader says no for the first 2.2 s of its epoch. |

We first meant to use the rivals that home names in its answers. But an answer is up to 50 ms old, and a second relay may have had its first proof since, from before the write. Waiting for the next answer would outlast the hold. A piece of the log is what the caches wait for anyway, and any proof that home gives after sending it is at least as high. So one bit on the piece closes the gap at no cost in time.

| Option | Against it |
|---|---|
| Always set the cookie | It needs no protocol at all. But each writer's pages would cross to home for 3 s, and clients without cookies would always risk a stale page. |
| Ask each cache directly, as before | It takes 2 × 149 messages for each response. |
| Use the watermarks in the heartbeats | A cache may answer from a result that is older than its watermark, and a heartbeat comes only every 100 ms. |
| Raise a late cache's floor ahead of its log, as before | All its reads then wait for one user's write. |
| One grantor of leases for the site | A slow cache would hurt only itself. But it needs an election that home backs, and the grantor's pause would stall everyone. |

A cache now answers only after it has raised its floor, so the check that made reads wait after a pause has gone too.

We had overlooked that the application at home now gets pages to serve. Our own booking example answered those with 404, which its test met only when a new cluster's relay could not yet vouch. It now serves them, and the test always asks for one.

On real processes, ten caches that answer 2,000 reads a second send 0.6 TCP segments for each, besides the clients' own. We have timed the reads beside a bad cache only on three shared cores, so those figures merely steer. The other caches' p99 stayed under 15 ms while one was paused. But it was 281 ms in the second in which that one woke, and another run had 1.1 s of slow reads. We have not told the woken cache's use of those cores from a fault of the design.

What is given up: a client that returns no cookie, and a commit after the response's head, have only the 2 s bound while a cache is late.

## Tests that changed

- `SharedTokensTest` and `RollTest` tested the leases and the roll. The former now tests the notices and counts their messages. `ProofHoldersTest` pauses, isolates and adds caches and changes the leader, and checks every 10 ms that a relay which vouches has overlooked no proof. With home's bit ignored, 25 of its 30 seeds fail.
- `HoldTest`, the forwarding `FaultsTest` and `ForwardingTest` demanded a fresh read at every cache. They now demand that or the cookie. In `FaultsTest` a cache's lag used to last for ever, which would have sent nearly every user home and left nothing to check, so it now ends. At first it accepted any cookie, and its application no longer committed after its head. That was looser than the promise. It now knows when a cache was paused, late or restarted, and at any other time demands no cookie and a last byte that covers the later commit. At all times no floor may be ahead of its cache's log.
- `SharedWritesTest` and `LoginStateTest` hand the token to the other cache. The test that a neighbour hears without the log would now be a race, so it has moved to `SharedTokensTest`.
