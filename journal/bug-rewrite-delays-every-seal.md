# One table's rewrite delays every seal

**Found by** the engineer who measured [lock waits](lock-waits.md): no proof came for 12 s while 18M rows were rewritten. It is not fixed.

**How it showed on one machine.** During `ALTER ... TYPE bigint` on 3M rows, the mirror's lag rose evenly by about 0.45 s in each second, to 1.4 s, and was gone at the commit. Of 3,684 reads of another table one went
to PostgreSQL, and none failed. So seals do not stop. They fall behind, and a table a few times as large takes the lag past 2 s.

With 8M rows the lag reached 2 s. Of 4,709 reads of another table, 329 went to PostgreSQL, and none failed.

**Cause.** A rewrite logs every row, and the WAL sender decodes each before it finds that the row's table is a passing one. It used a whole core throughout, and heartbeats lie in the same WAL.

**What was tried.** We replayed one rewrite of 5M rows on PostgreSQL 18, twice for each line, on a busy machine.

| reader | the server's processor time, s |
|---|---|
| A WAL sender with our 1 MB of `logical_decoding_work_mem` | 4.8 and 4.6 |
| With 16 MB | 4.7 and 4.6 |
| With 256 MB | 5.1 and 5.5 |
| With a publication that lacks the table | 4.7 and 5.1 |
| The SQL function that peeks at a slot | 1.4 and 1.4 |

So no setting helps, nor unpublishing, nor a second slot. The SQL function is quick enough, but each call decodes again from the start of the oldest open transaction, which is the rewrite. Polling it would soon take longer than the stream does.

It ends with the rewrite. Meanwhile reads fall back, and the manual says to make such a change at a quiet time.

**Test.** `LaggingMigrationsTest.aRewriteCostsTheStreamNothing` is expected to fail. It counts the decoded bytes, since the lag itself is a race between two of PostgreSQL's speeds.
