# One table's rewrite delays every seal

**Found by** the engineer who measured [lock waits](lock-waits.md): no proof came for 12 s while 18M rows were rewritten. It is not fixed.

**How it showed on one machine.** During `ALTER ... TYPE bigint` on 3M rows, the mirror's lag rose evenly by about 0.45 s in each second, to 1.4 s, and was gone at the commit. Of 3,684 reads of another table one went
to PostgreSQL, and none failed. So seals do not stop. They fall behind, and a table a few times as large takes the lag past 2 s.

**Cause.** By reading, and not by a profile: a rewrite logs every row, and the WAL sender decodes each before it finds that the row's table is a passing one. It writes faster than that, and heartbeats lie in the same WAL.
Unpublishing the table would spare nothing, since its rows are not sent anyway, and a second slot would decode the same WAL. We built nothing. A larger `logical_decoding_work_mem` is untried.

It ends with the rewrite. Meanwhile reads fall back, and the manual says to make such a change at a quiet time. No test shows it, since it is a race between two of PostgreSQL's own speeds.
