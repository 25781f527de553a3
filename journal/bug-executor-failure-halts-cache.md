# Any bug in the executor halted a cache

**Found by** a tester of the caches, by reading. No statement is known that sets it off.

**Cause.** Home turns an unexpected exception in a query into that request's error. A cache caught only errors of SQL, so
on its own thread or a worker anything else halted the node, and each cache that was sent the same query.

**Fix.** A run over held rows changes nothing that other reads rely on, so its failure is logged and becomes `XX000` for
that read. In front of PostgreSQL the read is then passed through. A failure in planning sends the read home, one in a
patch leads to a whole run, and one in testing a changed row counts as a match. A failure while the log is applied to
the rows still halts the node, since its own state may then be wrong.

**Cost.** None.

**Test.** `HeavyRequestsTest.aBugInARunFailsOnlyItsRead`, which hands the executor a value of the wrong type.
