# Marks: telling the two logs of a resumed home apart

## The problem

A home that is [resumed from a snapshot of its memory](bug-resumed-from-a-snapshot.md) goes on in its [epoch](epochs.md), and uses timestamps again. The first fix kept receipts in the memory of both ends, so it missed a cache that had been down,
and any that came back after a change of leader.

It had been shown only in a model of home, since no tool here can resume a process. The simulator now does it to the shipped code (`simulate --resumed`). A Java heap cannot be copied, but at its start a process has no memory other than its disk,
its clock and its random numbers. Started twice from those, it opens the same epoch twice. Each cache is cut off, paused or killed meanwhile. **45 of the first 100 seeds failed,** 40 of them with a result that did not match its label.
Five of the 45 may have been the scenario's own mistakes, which are described below.

## Options

| Option | Verdict |
|---|---|
| A random mark in each batch | A resumed process draws the same numbers, unless its kernel has noticed. |
| A new epoch every second | It only shortens the window: both runs have the epoch of the snapshot. |
| Check that a cache's timestamp is the end of some batch | An idle mirror's heartbeats fall on the same positions in both runs. |
| Every frame lists its batches' marks, and the cache checks the chain | Exact for the log, but frames are joined, cut and summarised, and results and rows that are ahead of the log need a second mechanism. |
| The cache keeps only its newest mark | The resumed home's first frame replaces the very mark that would give it away. |
| It keeps every mark until home has vouched for it | Hundreds in each probe under load. |
| **It keeps its newest, and any that was the newest for 100 ms** | Chosen. |

## The design

A mark is a running checksum of the epoch's frames. Each replica works it out as it applies a batch, so the Raft log is unchanged, and stores it after the frame in the kept log. A folder of an earlier release has no marks until its next epoch, which its start opens.
The earlier entry feared that marks must be stored for as long as a cache may stay away. But a cache that is older than the kept log has to join afresh anyway.

Every message between nodes already named its sender's last epochs, so the newest mark travels there, in about 18 bytes. Within one run a mark stands for all earlier ones. Between the last word of one run and the first of the next there is a silence, since a machine
has to be put back. So a mark that has stood for 100 ms is kept until a proof has vouched for it. It goes with the cache's heartbeats, the relay puts it in its probes, and home answers only if its log has it. Otherwise it does what it did for a receipt: a mirror has all caches drop
everything, and the built-in database stops. As a rule a probe has one mark, the relay's newest, which home finds in memory. The receipts are gone.

A disk stores the cache's marks with its rows, and is not used until home has vouched for them. That costs a restart one round trip.

## What the simulator found next

With marks alone, 8 of 200 seeds still failed.

- **Two were real.** A `REPEATABLE READ` transaction's later reads needed no proof, since its first had been fresh. But home had answered the first, and a cache that had just woken answered the rest from undone rows. They now need a proof too, and go to home without one.
- Three read a table that a client had dropped, which was the scenario's mistake.
- Three described a statement by the undone schema. A description is bound only by its token, so the referee now allows that.

By reading, a cache that has no proof yet could also hand undone rows to a neighbour that has one. It now declines. After those changes 600 seeds passed, and 500 of the ordinary mode raised no false alarm that a client could see.

## What is left

- A cache goes on under its last proof, so for 2 s after the resume it may show either log, or a mixture.
- A resume is missed only if a cache sees no pause of 100 ms between the two runs, and no probe of its relay falls between them.
- A cache that was cut off for longer than the kept log now always joins afresh. Before, a quiet home could still bring it up from memory.
- The ids of later epochs still rest on the guest's kernel reseeding its random numbers. If it does not, the marks within them differ anyway.

## Can the 2 s after a resume be closed?

Not for the old log. A cache with a young proof has the same memory, clocks and inbox whether or not home has just been resumed, so [it answers alike](paused-clocks.md#what-cannot-be-had). That argument does not cover a mixture, which takes a frame or a row of the new log. The chain of marks in the table above would catch the frames. It has not been built, and `LogDeliveryTest.untilThenACacheAddsNothingOfTheNewLogToTheOld` is expected to fail.

### An attempt at the mixture

A chain of marks would miss the rows and results that a cache fetches. So we tried one rule for all of them: once a mark that has stood for 100 ms is followed by another, the cache serves nothing until home has vouched for it. That made the test above pass.

It also failed ten others. Every relay that dies, and every split or stall of a site, leaves such a pause, and the site then stopped serving where it is promised to go on (`MembershipTest.theDutyMovesWithinASecondAndNobodyLosesProof`). By reading, so would the first write after any quiet 100 ms. A cache cannot tell those pauses from a resume without a round trip, so we undid it. A longer pause would spare the quiet mirror, but not the relay's death, whose silence of half a second is about as long as a quick resume.

**Later.** [The chain](a-chain-of-marks.md) has been built, and that test passes.
