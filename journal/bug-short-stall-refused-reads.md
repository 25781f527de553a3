# A stall of a second or two got reads refused

**Found by** the caches' engineer, who tried again to provoke [the refusals after a bulk update](bug-first-bulk-update-refused-reads.md).

**How it showed.** A cache with four loops, 80 ms from home, answered 1,500 searches a second on 3,000 connections. At a load average of 75 on 32 cores, an update of 300,000 rows got over 10,000 reads refused.
It began at home and not in the cache, since the home site's idle cache lost its proof of freshness in the same moment. At a load of 27 the same update refused nothing.
Stopping the WAL sender for 3.5 s gives that stall at any load, and it refused 1,495 reads.

**Cause.** A bulk update can delay the seal or the cache, and no fix of its cost rules that out on a busy machine. A site without a proof passed all its reads on at once. PostgreSQL had no room for them, so they were refused
within half a second, although the site was back long before their 5 s were over.

**Fix.** A stall begins a *respite* of 4 s. In it a node keeps only a window of reads at PostgreSQL, which starts at four, grows with each prompt answer and shrinks with each late one. The other reads wait up to 3 s for
a place or for the site, as do those that the site would have shed and those that would crowd a login's connections. The same stall then refused none: 903 reads went to PostgreSQL, and the p99 was 1.8 s. Each figure is from one run.

| option | why not |
|---|---|
| Let every read wait 3 s for the site | Where PostgreSQL has room, each outage would begin with 3 s of silence and end with a burst that it has no room for. |
| Wait only when the site's ration is used up | Rations begin only after home has shed reads, and those have failed. |
| Try a read again that home has shed | By then the session has counted it as sent, and its statements as prepared there. Undoing that is a new kind of state. |

**Still open.** The stall has to end within about 3 s of the proof's lapse, and the cache then needs the processor for what has queued. Beyond that a read can have neither a fresh answer nor PostgreSQL's within its 5 s,
and is refused. No respite begins within 5 s of the last need for one, so that lasting overload is still shed at once.

**Cost.** For up to 3 s, waiting reads can fill an application's pool, and its writes then wait for a connection. Four slow reads that have fallen back hold up the others for as long.

**Test.** `RefusedReadsTest.aShortStallRefusesNoReadThoughAllConnectionsReadAtOnce`, and two tests of `GatewayTest`.
