# New sessions lost their name to a routine that was older than they were

**Found by** a tester of [the first fix](bug-name-blank-after-a-routine.md).

**How it showed.** If a role had logged in before a routine that resets `application_name` was made, its new sessions still got an empty name 71 s later.

**Cause.** A site remembers a login's profile until the role changes, and the profile is what tells of such a routine.

**Fix.** When home first sees one, it tells the sites that all roles have changed.

**Cost.** Every login is tried once more. A session that logs in before home has seen the routine is still like one that is older than it.

**Test.** `ResetNameTest.aWriteStoresItsLoginsNameThoughItsRoleHadLoggedInBeforeTheRoutineWasMade` failed before.
