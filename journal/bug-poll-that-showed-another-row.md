# A poll that showed another row counted as a second read

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A query with `LIMIT 1` gave a stale row, and then another row. A value that was computed from the first undid a commit.

**Cause.** The same text with the same values counted as reading all of its earlier rows again.

**Fix.** For a page whose keys are known, the second answer has to show the row, unless a `40001` came between.

**Cost.** A write to a row that a page last showed stale fails once, though the page has been read again.

**Open.** A poll still counts if its answers were never compared before the session summed it up. The same query [under another tenant's setting](bug-reread-under-other-settings.md) no longer does.

**Test.** `LostUpdatesTest.aPollThatShowsAnotherRowExcusesNothing`.
