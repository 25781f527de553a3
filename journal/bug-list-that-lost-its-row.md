# A list that had lost a row counted as a second read of it

**Found by** a tester of [the fix for pages](bug-poll-that-showed-another-row.md).

**How it showed.** A stale list of new jobs showed one that had just been taken. The same list then lacked it, and a value that was computed from the first copy undid the commit.

**Cause.** The fix for pages assumed that only a `LIMIT` can hide a row from a second read. The missed commit itself can, if it takes the row out of the condition.

**Fix.** A row that has left its list counts as read again only if an answer shows its key, or a query selects it by its key. After a `40001`, the same query still counts, so that a retry passes.

**A wrong turn.** We first changed only the rule for the same text. The test still failed, since a second rule let any list with that condition stand for the row.

**Another.** A tester then found that a worker's next claim with `SKIP LOCKED`, or its insert of a job, failed once though it had polled again. So the lost row now holds back only a write that names a key. `butAWorkerThatHasPolledAgainCanClaimAndAddJobs` shows that.

**Cost.** A blind write to such a row fails once, though the list has been read again.

**Open.** A list that shows no key, or that selects by keys, still counts. So does any list without `LIMIT` for a write that names no key, such as a call. We have not tried to close those.

**Test.** `LostUpdatesTest.norDoesAListThatHasLostTheRow`. `norDoesSuchAListWithoutKeys` shows what is open.
