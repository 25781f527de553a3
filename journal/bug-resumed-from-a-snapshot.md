# A home that was resumed from a snapshot of its memory went unnoticed

**Found by** reasoning, when [epochs](epochs.md) were designed, and shown in a model of home. We could not show it on real processes, since Debian's CRIU does not start on our kernel and conda-forge has none.

**How it showed.** Home went back three seconds while a site was cut off, and passed the site's position again before the link healed. The caches kept the lost log.

**Cause.** The resumed leader is in the same tenure, so both logs have one epoch. It was given away only by a cache that was still *ahead*, or by a wall clock that gained on the built-in database's elapsed time.

Reading showed two more ways in, and neither needs a cut.

- If the hypervisor moves both clocks on, the built-in database's very first timestamp passes every cache.
- If home is resumed without its PostgreSQL, it finds that its slot has gone on, and makes another. It remembered that it was the newest store, so it kept its history and leapt to the present. A row that had been changed and changed back
  would have stayed wrong in a cache for good.

## The fix

**Receipts.** In an epoch only one process gives proofs. It remembers the highest that it has given each site, and every probe names the newest that its node has had. The first probe after a resume thus names one that home never gave,
however far home has come. The built-in database then stops, [as it does on old folders](bug-set-back-disks.md). A mirror opens an epoch that follows no other, so all caches drop their memory and their disks. Merely ending the epoch, as it did
for a cache that was ahead, would leave the lost timestamps inside it. A cache now takes proofs only from its own site, or it could name one that home has counted for another.

**The clock.** A tenure of the built-in database ends before its timestamps leap by over 5 s, whatever elapsed time says. A mirror's now ends too if its wall clock gains 5 s. Either ends the epoch where the snapshot was taken,
which protects the caches that are down as well.

**The slot.** One that is beyond the store's last seal shows that a later store has existed, so a new history starts.

**Transaction ids.** They were a node's random number and a counter, which a resumed node would use again. By reading, home would then answer a new write with the outcome of one from the last 15 s, and never run it.
The ids now take in the clock. `TransactionTest.twoRunsFromOneSnapshotOfMemoryShareNoTransactionId` failed before.

| option | why not |
|---|---|
| Drop a cache after any silence | Every cut and restart would leave a site cold. |
| End the tenure whenever a site falls silent | One site's cut would end the transactions of all, and it misses a site that came after the snapshot. |
| A running hash, or a random mark in each batch | It is the only complete cure. But marks would have to travel with every frame, result, slice and disk, and be stored for as long as a cache may stay away. We did not build it. |

**Cost.** A probe is up to 9 bytes longer, and the protocol has a new version. A pause of over 5 s ends a lone built-in database's open transactions. A wall clock that is set forward so far restarts the mirror's stream and its copies.
A slot that someone advances by hand empties the caches.

**Tests.** `LogDeliveryTest.aResumedHomeThatHasOvertakenTheCacheStillLearnsItFromThatCache`, which was an expected failure, and `aResumedHomeThatHasTheOnlyCopySaysSoAndAnswersNoMore`. `ServingCachesTest.anEpochEndsBeforeItsTimestampsLeapWithBothClocks`, and
`ServerFaultsTest.aRunningHomeWhoseSlotHasGoneOnWithoutItStartsANewHistory` on a real PostgreSQL. Each failed without its part. A false alarm would stop the database, so we made the alarm throw, and 360 seeds of the simulator raised none.

## What is left

Receipts live in the memory of both ends. They miss a resume if home's clock stays at the snapshot's until it has overtaken a cache, and no cache that kept running is the first of its site to probe it in that tenure.
`LogDeliveryTest.aResumedHomeLearnsItEvenIfItsTenureHasEndedMeanwhile` is expected to fail. The marks above would close it. The ids of epochs also rest on the guest's kernel reseeding its random numbers after a resume.

## What has no fix

A resumed node has the very memory, disk and clocks that it would have after a pause at the moment of the snapshot. Only a node that met it later can tell the two apart.

- If no such node is within reach, the built-in database must go on after the pause, so it goes on after the resume, without the later commits. That is the case of [folders that are put back](bug-set-back-disks.md#what-has-no-fix).
- Take a commit that only the leader and one follower hold. The follower is resumed from before it, and the leader dies. The two that are left have the same state, and get the same messages, as if that follower had been paused
  and the commit never made. They must elect a leader then, or the database would not survive the loss of one node. A cache that has seen the commit stops them afterwards.
- A resumed cache is [one that was paused with its clocks stopped](paused-clocks.md#what-cannot-be-had).

## Later

[Marks](marks-of-batches.md) have replaced the receipts, and the expected failure passes.

The follower has a fix as far as its clock tells. A replica of the built-in database whose wall clock gains 5 s on its elapsed time now acts as after a crash: it refuses every Raft message and roll call at once, leaves no pass, and takes part again only when it has heard from all the others.
`ReplicationTest.aFollowerThatMayHaveBeenResumedDoesNotVoteUntilItHasHeardFromAll` elected a leader before. The cost is that a clock which is set forward counts as a crash, so with another replica down the database waits for that one.
Treating every long pause so would cover a hypervisor that moves both clocks on, but then a paused follower and a dead leader would stop the database, and we did not do it. With its clocks stopped, the argument above stands.
