# A write that had waited for PostgreSQL got its error after 5 s

**Found by** the simulator, in `RoutedRunTest`, once other changes had shifted its runs.

**How it showed.** An `UPDATE` waited 3 s in the pool through two restarts of PostgreSQL. It had no answer 2 s after it ran.

**Cause.** Home doubted the site's catalog and held the commit. The site then waited 2 s for a second look at the session's earlier read, which the lagging log could not give. That wait began afresh, whatever the write had already spent. We first blamed a wait for a token, which turned out to be another session's.

**Fix.** The wait ends when the group's answer is due, though it lasts at least 0.5 s. A statement that has itself run past that time keeps the whole 2 s.

**Cost.** A write that is doubted between 2 and 4 s after it was sent is refused sooner if the site cannot check its reads.

**Test.** `RoutedRunTest.everyPromiseIsKeptInFrontOfPostgres` failed without it. Its runs shift with any change, so it may not keep meeting this case.
