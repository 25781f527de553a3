# A pool's next connection missed what its own write had seen

**Found by** a tester who checked a record of requests, a tester of local reads, and a tester of everyday applications, each by another way.

**How it showed.** With no fault and no load:

- Somebody moved a row in an index. The application updated it and got `UPDATE 1`, and its next connection listed nothing, in 39 of 40 tries.
- A join missed the application's insert under a parent that home had just made.
- A worker claimed a job, and its handler found no order, though both were committed together. That hit 47 of 300, and pg-boss too.
- One connection got a lock, and another missed what the lock's last holder had written.

**Cause.** A read was let past a write whose imprint, laid on the site's old rows, did not meet it. PostgreSQL had run the write on newer rows. Replies other than commits, errors and collisions were not shared at all.

**Fix.** [No read passes a write](no-read-passes-a-write.md), nor any other reply from home. That entry has the cost. Home now also gives a token with a count or a `LOCK` in an open transaction.

**Tests.** `CollisionsTest.allThatWasCommittedBeforeAnyOtherReplyIsSeen` and `aWriteIsFoundWhereAnotherHasJustMovedItsRow`. The old random test of imprints applied the writes to the very rows that it had read, and so shared the mistake.
