# A stale value passed in another spelling, and a batch passed after one refusal

**Found by** our own list of known issues.

**How it showed.** After a stale read and a second read, `'10.0.0.1/32'` put back the `inet` that had been shown as `10.0.0.1`. So did a range, a value beside 300 KB of parameters, and `SET (a, b) = (…)`. And a batch with more stale reads than a session keeps got one `40001`, went on to its next row and undid a commit.

**Causes.** A value that the site could not read was taken to differ from the stale one. A summary that does not know its keys ended at the first other write after a refusal.

**Fixes.** A value that the site cannot read is taken to be the stale one, until a refusal has told the client. The summary lasts for as long as the client has read nothing since its refusal.

**Cost.** After a stale read and a second read, a new value for a column that had changed fails once if it is a `json`, an `ARRAY[…]`, a binary parameter of another type, or of a type that sites only carry. A connection with such a summary that stops reading fails its first write to each row of that table, unless the log still shows the row untouched.

**Tests.** In `LostUpdatesTest`: `norDoesAnotherSpellingOfIt`, `norDoesOneAmongLargeParametersOrInAListOfColumns` and `norIfTheClientThenGoesOnWithoutReading`. The `real` and the `jsonb` among the spellings passed before the fix too.

## What stays open

Each of these sends the same messages as something that has to pass. We reasoned so, and did not build the stricter rules.

| What loses a commit | What looks the same |
|---|---|
| A batch reads something else after its `40001`, and writes its next row. | A pooled connection serves its next request, which writes without reading. A summary in bounded memory cannot keep every key, and if it never ended, each such update and each insert with the client's own key would fail for the connection's life. |
| A value is computed from the first of two copies. | Rails's `lock!`. `itHoldsForWhatWasComputedFromTheFirstOfTwoCopies` and the end of `aLaterRequestOnTheConnectionIsNotBlamed` show the two. |
| An unreadable value is sent again after a `40001` and a read. | The retry, in `aRetryPassesWithAValueThatTheSiteCannotRead`. |
| `updated_at = now()` claims a row. | Rails's `touch`. |
| Another connection writes a computed value. | Any write to a row that somebody is watching. |

A trigger that is made while a lone simple query waits could be caught. Home would have to put the query in a block of its own, as `Proving` does for presumed reads, and look before the commit. We have not tried that.
