# A home node set the upgraded successor aside, and stayed on the former primary

**Found by** a tester of [the fix for a missed failover and upgrade](bug-missed-failover-and-upgrade.md).

**How it showed.** The node that had missed both started while only the former primary was within reach. When the successor and the cache came back it stayed there, and 44 writes of 44 were confirmed on the former primary.

**Cause.** The node had written the former primary's seat itself, and took that as a sign that the run was the one in use. So it set the successor aside, and recorded that just as a failover is recorded.
Its file was then the mirror image of a correct node's, and the successor's system was no longer new to it, so it turned every word away.

**Fix.** There are two parts.

- A primary that is set aside with a system that is not known to have ruled is recorded as its own successor. Its system still counts as new, so another node's word can bring it in. And such a line tells
  nobody that its reign has ended, so the mistaken node moves no other. The format is the same, and an older release reads the line as a host that is not to be used.
- A node uses neither primary if the other has a seat that home has written and a younger system, whatever its own seat says. A system's id begins with the time of its making. That comparison only ever causes doubt, and never chooses a primary.

| Option | |
|---|---|
| Count every system that was set aside as new | Not built. The two files were mirror images, so the mistaken node's word would have moved the correct one too. |
| Let the younger system win | Not built. A standby that has missed an upgrade and is promoted has the older one. |

**Cost.** Statements stop if a listed former primary is itself upgraded with its seat and started as a primary, or if a home node has used a listed server of another system. Stop that server, or adopt one.

While only the former primary is within reach and nobody can tell the node more, it is used, as it is [after any failover that was never seen](what-no-node-can-tell.md).

**Tests.** In `PrimaryChoiceTest`, `aHomeNodeLearnsOfAFailoverEvenIfItHasUsedTheFormerPrimaryMeanwhile`, `aHomeNodeLearnsOfAFailoverEvenIfItHasSetTheSuccessorAside` and `itUsesNeitherOnceHomeHasUsedTheOneThatItSetAside` failed before.
`itsMistakeMovesNoNodeThatHasKnownOnlyTheSuccessor` holds the other direction. In one run of the tester's script with the fix, none of 51 writes after the successor's return went to the former primary.
