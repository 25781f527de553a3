# A restart forgot which standbys had outlived an adoption

**Found by** the developer of [the first fix](bug-standby-without-the-adoption.md), who left an expected failure.

**How it showed.** A primary was adopted while its standby lagged. Home stopped, the standby was promoted, and home started again. It went on confirming writes on the old primary.

**Cause.** That the host had still been a standby after the adoption was known only in memory.

**Fix.** `TIMELINES` has a line `HOST standby ADOPTION` for each such host, and home nodes pass those on with their failovers. The highest number wins, since the fact holds whoever saw it. A later adoption still outranks it.

**Cost.** The file has a new kind of line, which is written only after an adoption. Old files open as they are. Release 0.3.0 takes a file with such a line for damaged.

**Tests.** `PrimaryChoiceTest.aStandbyThatAnyNodeSawAfterAnAdoptionNeedNotReplayIt` failed before, and `FormerPrimaryTest.isLeftForSuchAStandbyIfHomeWasDownAtItsPromotion` was the expected failure. [One form remains](what-no-node-can-tell.md).
