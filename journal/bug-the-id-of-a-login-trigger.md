# `lastval()` gave the id that a login trigger had drawn

**Found by** a tester of the latest fixes.

**How it showed.** A login trigger logged each login in a table with a serial id. A session inserted order 1000005, lost its connection to a full pool, and got a new one. `INSERT INTO line VALUES (lastval())` stored 20.

**Cause.** The pool discards sequences only as a connection goes from one session to another. It took a new connection to have drawn nothing.

**Fix.** In a database with such a trigger, or whose catalog home cannot read, the query that finds a new connection's settings also discards its sequences. The call then gives [the carried value](bug-lastval-in-a-full-pool.md) or `55000`.

**Cost.** No round trip. `currval()` of the trigger's own sequence now fails with `55000`. It used to give the id of whichever login had made the connection. I did not keep that for a session's first connection, since home cannot tell
which is the first, and the session's settings come from another run of the trigger anyway.

**Test.** `LoginStateTest.theIdThatALoginTriggerDrawsNeverStandsForTheSessionsOwn`.
