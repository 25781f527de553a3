# A paused machine whose clock stands still

## The problem

A proof ages by the cache's elapsed-time clock. A hypervisor can stop that clock along with the
machine. The cache then wakes with 2 s of proofs that look young, and it uses the *oldest* of them,
so it could serve stale reads for two more seconds even after it had heard from home again.

## Options

- **Add wall-clock jumps to the node's one clock.** Then setting the clock fires every deadline, and
  writes in flight end in `08007`. Rejected without building it.
- **Drop all proofs when the clocks differ by more than a threshold.** Pauses under the threshold add
  up unseen, and a thread that is descheduled between reading the two clocks drops everything.
- **Count each jump as age (chosen).** `ProbeClock` is elapsed time plus all jumps, and only probes
  and reads use it. There is no threshold, and a false alarm of 5 ms costs 5 ms of the bound. It
  costs each read two more clock readings.

Home's time is used in the same way: it only moves earlier proofs back. Dropping the newest proof as
well would send every site's reads home whenever a new leader's clock is ahead of the old one's.
Home reports its wall clock beside the timestamp, because a timestamp need not be a time. Its
elapsed-time clock would be immune to steps, but means nothing across a failover.

I first thought that only caches keep proofs. The simulator's new freeze failed its second seed: a
replica reuses a proof for its own clients too, and a frozen follower served a stale read. It now
ages that proof by the same clock.

## What cannot be had

With both clocks stopped and no message yet, the woken machine is in exactly the state in which it
was paused, so it answers as it would have then. Only a round trip for each read would help.

Take two runs that are alike until a read arrives at a cache that has a young proof. In the second, the machine is then paused for a minute while others write. Its memory, its clocks and its inbox are the same in both when it goes on.
So it either answers at once in both, and is stale in the second, or waits for a message in both. Since any read may be that read, waiting means that no read is ever answered without the network, which is all that a cache is for.
A client can have that trade for the reads that need it, as a strong read.

No other witness helps. The processor's counter stops with the clocks. Packets that were sent meanwhile are lost or still
on their way. A neighbour could be asked in less time than home, but that is still a message for every read, and it may
have been paused too. `ClockJumpTest.aCacheCannotTellAFreezeThatStoppedBothClocks` is expected to fail.

[The lease between neighbours](leases-between-neighbours.md) does not escape this, since it is timed by the same clock.
