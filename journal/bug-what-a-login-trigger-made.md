# What a login trigger had made passed to other sessions

**Found by** a tester of clients.

**How it showed.** A login trigger made a temporary table. Each session found there the rows of those that had used the connection before it, and a site answered from the mirrored table that the temporary one should have hidden.

**Cause.** The pool looks for temporary tables, locks and the like only after a transaction whose code could make them. A login trigger runs before any.

**Fix.** In a database with such a trigger, each new connection is asked what it holds. If it holds anything, it belongs to its first session alone, and pins that as if the session had made it. The login's profile tells the site of
temporary objects, so that it passes the session's reads through from the start.

A tester of sessions then had a session drop that table and lose its idle connection. The trigger made the table again on the next, and a confirmed insert went there. So such a session is now pinned for good, and ends with its connection.

**Cost.** One more query for each new connection in such a database. If the trigger makes such state, each session takes a connection of its own.

**Tests.** `LoginStateTest.whatALoginTriggerMakesIsItsSessionsAlone` and `aSessionEndsRatherThanGetItAgain`.
