# The fault check could not see a pool miss its own write

**Found by** two testers, whose own scripts showed [that bug](no-read-passes-a-write.md) in a release that passed the check.

**Cause.** Each of the check's clients had one connection, and was held only to its own token.

**Fix.** `check --pool` gives each cache a client without tokens. A rival at home adds, moves or deletes a row. The client then writes it, and lists its shelf on another connection, at each cache of its site in turn.
Each round has a row of its own and ends at any error, so the right answer is always known. One round must be through before the faults begin, so no run passes with nothing judged.

**Test.** `FaultCheckTest.noPromiseBreaksInFrontOfPostgresWhileALeaderARelayAndALinkFail` now has these clients too. Against a cluster of a4563a02, one run of 15 s failed with 2 of 497 such reads wrong, both after a move, and with no other promise broken.
