# A read beside a cleared token missed its role's write

**Found by** a tester of the clients.

**How it showed.** One connection wrote. Another of the same role sent `RESET ALL` or `use_token('')` in one group with a read, and got the row from before the write, though the shared token covered it.

**Cause.** The shared token raised the session's once, at the start of a group. A statement that cleared the session's token thus cleared it for the rest of the group.

**Fix.** Each statement of a group is raised to it (`LocalRun.sharedTs`). It costs nothing.

**Test.** `PassedTokensTest.aConnectionThatClearsItsTokenBesideTheReadStillSharesItsRoles`.
