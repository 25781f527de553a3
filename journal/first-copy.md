# Sorting the first copy

## The problem

A table's pages come in no order of its keys, so every flush overlapped every level. At 21 GB [the copy](write-path.md#at-21-gb) had fallen to 45 MB/s, and compaction took 34 of 58 µs a row.

At 150 MB/s a row of the wide table may take 4.2 µs on any one thread, and 34 µs on eight cores. PostgreSQL needs 2 µs to send it.

## The options

| way | |
|---|---|
| Each node sorts into files and ingests them | It writes least. But an ingested file lies above the stream's changes, forces a flush wherever those overlap it, and is durable before earlier entries are. The unmerged files would have to reach a follower that joins meanwhile. Not built. |
| Have PostgreSQL read by each index | Random reads there, once for each index. |
| **The leader sorts, and sends ordinary entries in the order of their keys** | Built. Replicas and the log are as they were, and a change of leader begins a copy again anyway. |

The sort is in a compressed file that has no name. A *round* reads pages until it has 600 runs or a quarter of the free disk, and then stores the primary index and the others.

The rule that the stream wins now covers a whole round, so the keys that it touches are held for that long, and a busy table gets short rounds. If they overflow all the same, the round's pages are read again in rounds a quarter as long.

There was one trap. An update that changes nothing wrote nothing, but counts as a touch. Between the primary index and the others, it would have left its row out of those. Such a row is now written afresh while its table is being copied.

## What it gained

The table had 8M rows with random keys and five indexes, in 5.0 GB. One home node had eight cores that others were using too. Each is one run.

| | the machine's load | MB of PostgreSQL's a second | µs a row | of which compaction | written, GB |
|---|---|---|---|---|---|
| Before | 23 | 82, and falling | 38 | 13 | 22.6 |
| Sorted | 29 | 101 | 25 | 3.0 | 15.9 |
| And without Raft | 25 | 108 | 24 | 2.6 | 12.6 |
| And the primary index prepared on four lanes, with five entries in flight | 73 | 97 | 22 | 2.3 | 12.9 |

Reading and sorting take 18 s, on four lanes that are full. Storing took 28 s with no thread full, which the last change was for. The machine was too busy to show whether it helps.
The store was 0.65 to 0.72 times PostgreSQL's size just after each copy, and 0.66 before the change. These rows compress less than those of [references](references.md).

## One index at a time

[At full size](full-size-in-front.md#what-is-still-wrong) the copy ran at 42 MB/s, and a follower's disk took 200 to 280 MB/s for the 42 that it received. We blamed the indexes that are stored side by side, since a flush of two overlaps all the files between them.
So the commit "Store one index at a time in a first copy" made them take turns, across tables too. Each of these is one run, with one home node on a busy machine.

| | seconds | written, GB | processor, s |
|---|---|---|---|
| The travel data, 40M narrow rows in 5.4 GB | 82 | 13.9 | 434 |
| The same in turns | 77 | 13.5 | 438 |
| 3M wide rows with five indexes, 2.2 GB | 24 | 4.2 | 89 |
| The same in turns | 22 | 4.2 | 77 |

**It saved no writing, so it was taken out again.** It would also have made a small table wait for a large one. We did not try it at full size, where compaction weighs more.

The profile shows the limit at this size. A narrow row takes 11 µs of processor in all, and 150 MB/s of them is 1.1M a second, or twelve cores. For most of the first minute the four lanes read and sorted, and only then did storing begin in earnest.
Of the lanes' time, 56% went on making and sorting each index's keys, and 18% on reading and decoding the rows. The collector took a further 40% as much. So the target needs the two halves to overlap, and keys that are made without a `Delta`. More lanes alone would take more of PostgreSQL's connections.
