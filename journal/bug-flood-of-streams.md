# One overloaded cache kept home's link busy, and cut off other sites

**Found by** the mirror's engineer, while trying to show [a cold site that fails reads](bug-cold-site-fails-reads.md).

**How it showed.** An empty cache 250 ms away, on two shared cores, got 8,000 to 18,000 searches a second on 4,000 connections. In three runs of four it lost home altogether. Reads still failed for 12 s or more
after the load had fallen to 100 a second, twice until the run ended 18 s later. One of home's QUIC threads was busy all that time. In one run a warm site failed half of its reads and writes too, we think because it shared that thread.

**Cause.** A cache that is short of processor looks like a full link, on which requests are no longer copied as datagrams, and each got a stream of its own. Thousands of waiting statements and their repeats then made as many streams.
Netty goes over every stream that waits for the window at each packet that it receives, and tries to send at each stream that is closed. The profiles showed first the one and then the other. The thread fell behind, which brought more repeats.

**Fix.** The requests of one turn share a stream, up to 64 KB. While the window is full they wait on the one shared stream.

For these runs the cache was also stopped for 40 ms in every 70, so that the machine's load mattered less.

| build | reads failed for so long after the load, s | home's QUIC threads at their busiest, cores |
|---|---|---|
| Before | about 6, and 8 | 1.2 and 1.3 |
| Only waiting on the shared stream | about 12 and 15 | 1.2 and 1.1 |
| Both | 4 and 1 | 0.4 and 0.4 |

The first change alone gained nothing that these runs show, and the second was not run alone. A lower limit on open streams would bound all of this at once, but it would also cap the replies in each round trip.

**Cost.** On a full link, a lost packet holds up the other requests of its turn.

**Tests.** `QuicSenderTest`, which counted 2,700 streams for 3,000 requests before, `BetweenSitesTest.requestsThatFindTheWindowFullDoNotGetAStreamEach`, which found 253, and `eachRequestThatFindsTheWindowFullArrivesOnce`.
