# The pool's own queries waited for a safe snapshot

**Found by** a tester of clients.

**How it showed.** A report had made its transactions `SERIALIZABLE, READ ONLY, DEFERRABLE`, and left. While any serializable write was open, the next session on its connection got `53000`. A role with those defaults could not log in.

**Cause.** The pool reads and restores a session's state in transactions of its own, which began under whatever defaults the connection had.

**Fix.** Each of them now starts with `SET TRANSACTION NOT DEFERRABLE`, in the same message. The other two defaults do no harm, since those queries read only catalogs and write nothing.

**Test.** `SharedPoolTest.thePoolsOwnQueriesWaitForNoSafeSnapshot`.
