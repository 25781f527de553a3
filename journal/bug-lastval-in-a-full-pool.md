# `lastval()` failed once a full pool had handed its connection on

**Found by** the generated sessions, and shown by a tester of sessions.

**How it showed.** A client inserted a row, others took all of the pool, and its `lastval()` got `55000`. So it did after a minute's pause, when the pool had closed the idle connection.
With 40 clients on a pool of 8, the first 37 calls failed, until home had learnt to keep connections for that role.

**Cause.** The value lives in the server process, and nothing carried it.

**Fix.** `LastValues` reads it as a session loses its connection, whether that is handed on or closed, and keeps it under the session's name for the last 50,000 sessions. Any transaction that may use or discard a sequence
ends that record, and so does a change of home node, which changes the name. So a carried value is never a stale one.

If a session comes back with a statement that names `lastval` and advances no sequence, home first makes a temporary sequence that starts at the value, and calls `nextval` on it. That connection is closed afterwards.

Three things showed as I built it. The call locks its sequence, so the next session would have waited for an open `ALTER SEQUENCE`: the reading gives up after 10 ms. Our sequence counted as the session's own temporary
object, which pinned it for good. And the reading loads PL/pgSQL, which then refuses an ordinary role its settings, so a session that names one gets another connection.

A random run of 12 sessions on a pool of 4, with inserts, pauses, discards and computed SQL, got 574 right answers of 574.

**Cost.** One more round trip in the home site when a connection that may have used a sequence changes hands or is closed. It took 45 to 90 µs more than `SELECT 1` on a busy machine. A pool with room hands no such connection on.
A call that needs planting costs a new connection.

**What is left.** These still get `55000`, and never a wrong value.

| Case | Why |
|---|---|
| `currval()` | Only the real sequence will do, and [each way to set it](bug-lastval-of-an-earlier-insert.md#what-is-left) moves it or stalls its other users. |
| A call inside a function, later in a transaction, or beside an insert | Planting takes a transaction of its own, before the session's. To do so whenever a call is possible would cost most inserts a connection. |
| Another home node | The record is in the memory of the one that read it. |
| A role without `TEMP` or PL/pgSQL, or with an external token; a database with an event trigger | Home cannot make the sequence, replace the connection, or do so unnoticed. |

**Tests.** In `CarriedStateTest`: `lastvalOutlastsAFullPool`, which was expected to fail before, `lastvalOutlastsAConnectionThatIsClosed`, `aCarriedValueNeverStandsForALaterOne`, `aCarriedValueDoesNotOutliveADiscard`, `readingItLeavesNoLibraryThatRefusesASetting` and
`theNextSessionDoesNotWaitForALockOnThatSequence`. `currvalOutlastsAFullPool` is expected to fail.
