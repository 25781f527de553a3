# A replacement's copy starts again after a stall, and a second crash keeps home out

**Found by** reading, when [catching up](catching-up.md) and [the roll call](cluster-identity.md) were written.

## The copy

**How it shows.** We paused a replacement for 5 s as its copy of a 120 MB database began. The leader gave the transfer up and began another, and the replica was ready
3.9 s after the pause, with every row. So it costs the time that had been spent, and ends with its cause.

**Cause.** Ratis gives up a transfer whose chunks are not acknowledged within 3 s, and cannot resume one.

**Why it stays.** The same limit is how long the leader says nothing to a replica that was down when it was offered a snapshot. We lowered it from 24 s for that reason, which
every replacement met. A replica that stalls for 3 s in every copy would not keep up with the log either.

`ReplicationTest.aCopyThatIsCutOffEndsOnceTheCutHasHealed` holds that it ends.

A tester feared that checking a large snapshot would outlast that limit too, and so loop. By Ratis's source it does not: the check runs on the applying thread after the last chunk has
been acknowledged, and a snapshot that is offered again is answered as installed. We did not try one of many gigabytes.

## The second crash

With one home node down, another that crashes waits until both others answer. It cannot tell its disk from an old copy, and the one that it reaches cannot tell it either:
[the roll call's entry](cluster-identity.md#the-price-and-the-pass) has the two runs that look alike. Going on would lose confirmed writes in one of them, so this is the price of that fix.
It ends when the missing node starts, even on an empty folder. `ClusterIdentityTest.withOneReplicaDownTheOthersRestartInTurnButNotOnACopy` shows the wait, and the way around it for an orderly stop.
`withOneReplicaDownAnotherThatHasCrashedWaitsForIt` is expected to fail.

A mirror could lose nothing for good, but Raft would then have two leaders in a term, or logs that differ under one index. Its survivor passes every read through meanwhile, which [a later fix](bug-waiting-node-took-the-sites.md) made true while the other waits.
