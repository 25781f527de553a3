# While the mirror could not follow a restarted server, replies were slow and one token failed

**Found by** a tester of the fix that makes tokens hold across a failover. The slowness came with that fix. The wrong answer was there before it, in every state.

**How it showed.** PostgreSQL restarted while home's role lacked `REPLICATION` or could not connect, or while two of three home nodes were down. Each reply then took 2.1 s longer, and a message with three `SHOW`s of Tidemark's settings took 8.6 s. An open
`REPEATABLE READ` transaction that was handed the token of a later write gave its older row, and no `40001`.

**Cause.** A position becomes a token only with its own server's offset, which a seal provides. With no seal, `Tokens` waited until the bound on staleness covered the write, and gave every write the same token. But that bound says nothing of an open
snapshot, and `HeldSnapshot` compares only the numbers.

**Fix.** It has two halves.

- Tokens rise again. The mirror now raises the offset by whole steps of 2^32, so any node can foresee the next one (`Origin.nextOffset`), and uses it until the mirror has sealed. A site does so too for a `SHOW`, and [fails it](bug-missed-two-restarts.md) only if home's token shows that it guessed too low.
- A foreseen offset is no proof, since a node that is cut off may have missed a restart. So a reply still waits, but only until the leader has shown that no site can be reading (`Mirror.proveSilence`): it has given no proof of freshness for 2.1 s, none is awaited, and a majority confirms that it still leads.
  Any later proof comes of a heartbeat that follows the write.

| Other option | Against it |
|---|---|
| Have the leader empty its catalog | Every table would be compared again after each long outage of PostgreSQL. |
| Ask only whether a stream is open | A stream that has much WAL to read again is open and silent for a long time. |
| Mark a token as saying nothing | A client keeps its highest token, and so drops the mark. |
| Let PostgreSQL show that nobody has sealed there, by the slot's position | A stream can seal and die before it moves the slot. The mirror would have to hold back its first proof on each server until it had read the slot back, and each reply would ask as the session's role. |
| Keep the offset in PostgreSQL, in a comment on the publication | It would run the user's event triggers, and home's role need not own the publication. |

**Cost.** In that state each reply waits for one round of Raft.

## What is left

A home node with no majority still waits 2.1 s for each reply after a restart of PostgreSQL, until a second node is back. We measured 2.12 to 2.21 s with two of three killed.
`TokenMakingTest.withNoLeaderOnlyTheFirstReplyWaits` is expected to fail.

The wait must stay, because two dead nodes look like a cut, behind which they may be sealing and giving proofs. The foreseen token is too low if they have leapt twice, and then only time covers the write.
Waiting just once is no help, since they can begin to seal at any moment. Their [word through PostgreSQL](bug-missed-two-restarts.md) comes up to half a second after their first proof, so its absence proves nothing.
To make it a proof, every new leader would have to hold back its own proofs until a cut-off node must have looked. That would lengthen each ordinary failover, for the sake of speed while three things are broken.

We had written that a follower's own clients wait too. That came of reading, and was wrong, since they use the leader's pool as a site does. With the mirror unable to follow, their writes took 0.04 to 0.13 s, and the leader's own 0.03 to 0.21 s.

**Tests.** `UnfollowedServerTest`, `TokenMakingTest` and `OutagesTest.onlyAHomeThatHasProvedNothingForLongProvesThatNoSiteReads`.
