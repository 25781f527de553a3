# A job that read its 5 MB list again failed once for each changed row

**Found by** a tester of [the fix for batches](bug-batch-that-read-something-else.md), which had caused it.

**How it showed.** A job read the whole list again after each `40001`. With ten changed rows it restarted ten times, where it used to restart once.

**Cause.** A session that had no room for an answer did not keep its query either, so it could not see that the list had been read again.

**Fix.** It keeps the query, if that has at most 8 KB. The same query ends the doubt once the client has been refused. Before that it excuses nothing, since the list may have lost rows.

**Cost.** Up to 8 KB for each such read. One record stands for several queries if a session is short of room, and then keeps none.

**Test.** `LostUpdatesTest.butAJobThatReadsItsHugeListAgainFailsOnlyOnce`.
