# A promoted standby was ignored if it had not replayed an adoption

**Found by** the developer of [adoptions](adopting-a-primary.md), who listed it as a limit. It had no test.

**How it showed.** The primary was adopted while its standby lagged, and the standby was then promoted. Home watched that promotion, and went on confirming writes on the old primary.

**Cause.** An adoption outranks any timeline, and the standby's copy of the seat had the number from before.

**Fix.** Home notes which adoption was in force whenever it sees a host as a standby. If that host next shows as a primary on a new timeline, it was promoted after that adoption, so it gets the number, and timelines decide as usual. It costs nothing.

**Test.** `FormerPrimaryTest.isLeftForAStandbyThatHasNotReplayedItsAdoption` failed before.

That note [now outlasts a restart](bug-restart-forgot-a-standby.md).

**Later.** That note is gone. If no node sees the promotion, [neither server is used](the-record-of-servers.md#which-listed-host-is-the-primary).
