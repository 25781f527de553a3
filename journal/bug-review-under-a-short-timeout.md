# A short `statement_timeout` failed a statement that had finished

**Found by** a tester of the clients, with a timeout of 1 ms on a busy machine.

**How it showed.** A write beside an advisory lock or a `SET` committed, and got `08007`.

**Cause.** Home reads the session's locks and settings back on its own connection, and so under its timeout. After three tries it took the connection for lost.

**Fix.** The two queries that read whole system views are then tried without the timeout. Lifting it always would have changed every session's settings as they were being read, so only that last try does, and it reads the true value first.
The pool's other queries are trivial, and keep their three tries. A timeout too short even for those still gives the same needless error, and never a wrong outcome.

**Test.** `OutcomesTest.aStatementTimeoutFailsNoWriteThatHasCommitted` holds a lock on each view, and failed for both. The tester's script passes, but it had failed in only one run of two.
