# Five more polls counted as a second read of a row that they had lost

**Found by** two testers of [the fix for lists](bug-list-that-lost-its-row.md).

**How it showed.** A stale poll showed a job that had just been taken. The same poll then lacked it, and a value that was computed from the first copy undid the commit.

| What passed | Cause | Fix |
|---|---|---|
| The list did not show the key. | Only a row with a known key could count as lost. | So can the rows of any list that has become shorter. |
| The poll was `state = 'new' AND id = 1`, or `id IN (…)`. | A query that names keys was taken to show their rows. | It is only if it tests no other column. An empty answer to any other shows nothing, whoever gave it. |
| The write named the row by another column, such as a unique code. | Only a write by key was held back. | So is one that fixes a column of the lost row which the poll does not test. |
| The poll had a `LIMIT` and no key, or named its table twice. | The site cannot tell such rows apart. | For a minute, an update is held back if it selects by a value that the poll has shown and shows no more. |
| The write got `40001`, and was sent again after the poll. | After a refusal, the same query always counted. | After the first refusal of an update of that one row, it has to show the row. After the second it counts, so every retry ends. |

**A wrong turn.** At first an empty answer never counted. A tester's retry, which locked a deleted row by its key and tenant and then inserted it, failed for 10 s. An empty answer now counts after a refusal, and for any write but an update (`butARetryThatFindsTheRowGoneCanMakeItAgain`).

**Cost.** A blind update of a row that has left a stale list fails twice, if the client only polls in between. A read of the row by its key ends that at once. After a stale list without keys has become shorter, a write by key fails once if the log cannot show that its row was spared.

**Open.** A tester found that a poll still counts if over 64 rows have left it, or if the write names the row by a column that the poll selects or sorts by (`norIfThePollSortsByThatColumn`). We had no time to try either.

**Tests.** In `LostUpdatesTest`: `norDoesSuchAListWithoutKeys`, `norDoesOneThatSelectsByKeys`, `norDoesItExcuseAWriteThatNamesTheRowByAnotherColumn`, `norDoesAPollWhoseRowsTheSiteCannotTellApart` and `norDoesItAfterOneRefusal`.
