# A killed cache's write committed after its retry

This bug is open.

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A write of two rows waited for a lock on the first, and its cache was killed. The client lost its connection at once, and wrote the second row through the neighbour 0.2 s later. The lock was freed, and the old write replaced that. A direct connection has the same race.

**Cause.** The cache's kernel tells the client at once. It tells home nothing, since sites talk over UDP, so the write's permit still holds and nothing is in doubt.

**What a fix needs.** The cache can die at any moment before PostgreSQL answers, and the retry can go by any way, even a direct one. So home has to hear that the cache was still alive after the write had taken its locks. That is a round trip to the site, with those locks held.

**Tried.** Home sent a simple query's held commit only under a permit that echoed its clock from after PostgreSQL's answer. The case then passed, in its one run. These are from 3 s of each load on a shared machine, with 80 ms between site and home:

| | Without it | With it |
|---|---|---|
| One client's write, median | 92 ms | 402 ms |
| Eight clients on one row, median | 91 ms | 1,998 ms |
| Their writes a second | 78.5 | 3.0 |

The permit came with the regular pings. A message of its own would take one round trip, which still doubles every write and limits a row to 12 writes a second. It does nothing for a write that cannot be held. We did not keep it, since a few dozen clients on one row would then wait for many seconds, with no fault at all.

**Tried next: a neighbour's word.** Neighbours see the death at once. Holding their writes until the dead cache's permits had run out would stop the site's writes for over 4 s at each death, so we had them tell home instead. A cache named a newly missed neighbour in an immediate ping. Home then sent nothing more for that neighbour's streams, not even a held commit, until a permit echoed a later time. That took about 30 lines and no new message.

With the retry through the neighbour, the old write replaced it in 3 of 3 trials without the change, and in 0 of 3 with it. The retry was confirmed within 0.4 s of the kill either way.

We did not keep it. It changes what every death or split within a site does to the tunnel, and neither the fault checks nor the simulator were run with it. By its design it also leaves these open:

- The retry goes by another site or a direct connection and beats the ping, or the ping is lost.
- The site has one cache, as in the test below, or the write cannot be held.

The old write would keep its locks until home gave it up, and a living cache that was wrongly missed would wait for a new permit. Neither cost was measured. It is the best candidate so far.

**Not tried.** Asking only after a long wait would slow a busy row just when it has a queue.

**Test.** `WritesInDoubtTest.aKilledCachesWriteDoesNotReplaceItsRetry` is expected to fail.
