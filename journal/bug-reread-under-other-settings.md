# Another tenant's answer counted as a second read

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A query showed a stale row. After `SET app.tenant`, the same query showed only another tenant's row. A value that was computed from the first row then undid a commit.

**Cause.** The same text and values, or a wider condition, counted as reading all the earlier rows again. That holds only under the same settings.

**Fix.** A session notes the read at which the settings that bear on answers last changed. Across such a change, a list is treated like [a page](bug-poll-that-showed-another-row.md): it has to show the row, or select it by its key.

**An option that we rejected.** Making the settings part of the question is shorter. But an application that sets a request's id each time would then never repeat a question, and its retry would fail for 10 s. So after a `40001` the same text counts, whatever the settings.

**Cost.** If PostgreSQL answers the second list, the site does not see its rows, and the write fails once.

**Test.** `LostUpdatesTest.norDoesTheSameQueryUnderAnotherSetting`, which was expected to fail before.
