# The memory of a seal

A seal holds all that it changes in the heap until its batch has been sent. Its limits counted rows and streamed bytes, and
[two ordinary statements passed them and killed every home node](bug-commit-outgrew-the-heap.md).

## What a change that does not fit costs

| Option | |
|---|---|
| Spill the seal to disk | Not built. Every replica keeps a staged run in its heap until it is folded in, so the leader's spill would only move the crash. |
| Seal it in pieces, with the table withheld | Not built. A leader that died between two pieces would leave half a commit, which needs a new stored state. Other tables would wait while gigabytes were read. |
| Never read the long values of a deleted row | It mends one case of several, and a listed change needs them. Drafts now do so, since they leave such rows to the seal anyway. |
| Put the table in doubt | A comparison is slowest when most rows differ, as they do here. A copy that joins in the same seal may also have left index entries to that very delta. |
| **Drop the table's copy, and make another** | Chosen. It is the path of any row that cannot be stored. |

## Counting

`Footprint` is the one estimate: the old row, five copies of the new one, three of each key, a copy in each index of a narrow row, and the objects around them. It comes from reading the code, and was not calibrated with a profiler.
A seal may take a third of the heap. Each row is counted as soon as it has been looked up, so the excess is a row for each thread. The table that has taken most pays, which need not be the one that came last.

Work that can go in pieces takes a 32nd of the heap at a time: a draft's look-ups, the rows that are decoded ahead, and a comparison's reports. A purge takes 2 MB a seal, and a copy's pieces shrink beyond eight indexes.

## Slack

| Option | |
|---|---|
| Catch `OutOfMemoryError` | It strikes whichever thread allocates next, which may be the gateway's. Nodes go on exiting. |
| Watch the heap in use | Under ZGC that is mostly garbage. |
| A mark on the dead node's own disk | Each peer would still die once. |
| Every new leader takes its backlog with less room | An ordinary failover under load would cost tables. |
| **A reserve of 64 MB that is only softly reachable** | The collector must free it before it fails. A large seal that sees it gone gives its largest table up. If three quarters of the heap [are still live](bug-garbage-cost-the-slot.md) after that, the slot goes. |
| **A note in the replicated position** | A seal that passes a quarter of its room names its largest table there, and its own position erases that. A leader that finds a note copies the table again and never tries the change. |

The note costs a needless copy if a leader is killed for another reason during a heavy seal. It is sent without waiting, since filling the heap takes far longer than replicating a few bytes.

A cluster that was dying on a commit needs nothing special after an upgrade. The slot sends the commit again, and it is counted this time.
