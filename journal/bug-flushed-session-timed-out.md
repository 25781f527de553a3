# A session timed out as idle between a Flush and its Sync

**Found by** a tester of the clients.

**How it showed.** With `idle_session_timeout` set, a client that paused after a Flush got `57P05`. PostgreSQL lets it wait.

**Cause.** The site counted a session as idle whenever it had nothing to do. PostgreSQL starts that clock only as it sends ReadyForQuery.

**Fix.** Neither idle timeout runs while the last group has ended with a Flush (`IdleTimeouts`).

**Cost.** None.

**Test.** `SessionDetailsTest.aSessionThatHasYetToSyncIsNotIdle` failed before.

**A second find of that tester is open.** A Describe of a prepared query makes home parse it on a connection that lacks it. That takes a snapshot, so a `BEGIN ISOLATION LEVEL` in the same pipeline gets `25001`. No fix was tried. `aDescribeLeavesTheIsolationLevelOpen` is expected to fail.
