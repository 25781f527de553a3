# One refusal and a poll freed the save of a row that had left it

**Found by** testers of [the fix for long polls](bug-poll-that-lost-many-rows.md).

**How it showed.** A stale poll showed a job that had just been taken, and its save got `40001`. In one case the poll named the job's key and now found nothing, and the same save then undid the commit. In the other, 70 jobs had been taken, and after another poll the saves of the other 69 passed.

**Cause.** After a refusal, any read that named the row's key counted as a second read, though an empty answer may only mean that the row fails a condition. And the rows of a long list share one record, which a refusal for any of them moved on.

**Fix.** After the first refusal, an update needs what it needed before: an answer that shows the row, or a query by its key alone. An insert or an upsert still passes after an empty answer, since that is all that it can have of a deleted row. The record of many lost rows now notes refusals by row, as that of many changed rows did, and a later poll frees only those.

**What we left out.** Refusing the table's writes until it is read again would not help, as the poll is such a read. Keeping the refused save for good would refuse a client that means it for good. After 256 refused rows the next refusal frees all, since forgetting rows instead could refuse a large transaction for ever.

**Cost.** A blind update of such a row fails twice after an empty poll of its key, as it did after other polls. In a long list it fails once for each lost row, where it failed once for all.

**Open.** A save that is sent yet again passes. A refusal still frees all rows if it named no key, or if over 4,096 had left.

**Tests.** In `LostUpdatesTest`, `norDoesAnEmptyPollOfItsKeyFreeARefusedSave` and `norDoesARefusalForOneOfManyLostRowsFreeTheOthers`.
