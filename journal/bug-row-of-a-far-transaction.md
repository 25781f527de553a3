# Writers were refused while a far transaction held their row

**Found by** runs of `pgbench` from a far site, after which [the limit was only moved](lock-waits.md#half-a-second-was-too-short-for-a-row).

**How it showed.** When nearly all of an application's connections had waited a second for a row, further writes got `53000`. Six round trips of 250 ms hold a row for longer, with nothing wrong.

**Cause.** The pool did not ask who held the row.

**Fix.** A row that a process of any gateway's pool holds is waited for the whole 2.5 s, however crowded the application is. The gateways already tell each other their processes. The first waiter holds the lock that the others queue for, so a holder that is waiting itself does not count.

**Not chosen.** Counting the holder's statements as movement has no end: a long job that keeps sending them would hold back its whole table's writes for a minute each, since nobody is hurried while a lock moves. Home's role also cannot see another gateway's statements.

**Cost.** A crowded application's reads can wait 2.5 s, and not 1 s, behind a row that one of its own sessions is stuck on.

**Test.** `LockWaitsTest.aRowThatAFarTransactionHoldsIsWaitedFor` was the expected failure. We did not repeat the runs of `pgbench`.
