# A refusal that the client never heard excused its stale write

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** After a stale read, PostgreSQL was down or the pool was full for 14 s. The write got `53000` three times and then undid a commit.

**Cause.** A stale read forbids less once its client has had `40001`. The site noted that when it decided to refuse, though the error has to come back from PostgreSQL. An outage or an earlier error in the pipeline takes its place.

**Fix.** It is noted when the `40001` goes to the client.

**Cost.** While a site has no catalog, a write that may rest on a stale read gets `53000` until the row is read again. It used to pass after 10 s.

**Test.** `LostUpdatesTest.aRefusalOfWhichTheClientDoesNotHearExcusesNothing`.
