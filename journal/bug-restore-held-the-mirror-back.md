# A restore through Tidemark kept tables out of the sites for an hour

**Found by** a tester of [the fix for `pg_restore --clean`](bug-restore-meets-the-publication.md), which had caused it.

**How it showed.** A superuser restored a dump through a site. A table that was made afterwards was still not published 100 s later. And a publication that had
[stopped publishing updates](bug-updates-refused-during-an-index-build.md) stayed so during any restore, which kept every table out.

**Cause.** Home holds back while a session named `pg_restore` is at work, and PostgreSQL hides whether another role's session is idle. We had expected the pool to close the connection after a minute. But a connection
that no other session may have is kept for an hour. The step that puts the options back was simply among those that were held back.

| option | against it |
|---|---|
| Close such a connection after 5 s | Home is not told when a session ends, and a worker of a parallel restore may pause for longer. It could get `57P01`. |
| Go by `pg_locks`, which every role may read | From a far site a restore is between statements nearly all the time. |
| **Have the pool say which of them are idle** | Chosen. |

**Fix.** The pool names the server processes that have had that name and been idle for 5 s, and those do not count. The steps that put the options back, or make the publication anew, no longer wait, since a restore runs into neither.
In the same run with a real `pg_restore`, the new table was published by the first look, after 9 s.

**Cost.** None. Another pooler's idle connection of that name, and of another role, still counts.

**Tests.** `PassedRestoreTest` and `HousekeepingTest.updatesArePublishedAgainDuringARestore`. Both failed before.
