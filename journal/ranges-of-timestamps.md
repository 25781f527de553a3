# A range of timestamps for each history of the built-in database

## The problem

After a `restore` or a `rebuild`, the token of a lost commit must get `22023`. The new history counted as lost all from its last timestamp to the present time. If the lost database's clock had been a day ahead, its tokens lay above that, and passed a day later.

We had mended this [twice](bug-rebuild-after-fast-clocks.md), [by estimating](bug-restore-after-fast-clocks.md) how far ahead the clock had been, from files' times and a file `TIME` in each backup. That left a clock which went ahead after the backup, and we wrote that this had no fix: "wherever the new history begins, a clock may have gone further".
The wrong guess was that timestamps have to follow the clock wherever it goes.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Tokens that name their history | Clients compare tokens as numbers. |
| A leader reserves an hour of timestamps ahead, in the log | The reservation that matters is made after the backup. |
| Begin a year ahead, and go on at seven eighths of real speed | A clock can be wrong by more, and timestamps would tell nothing of time for eight years. |
| **Each history has a range, fixed before any backup of it** | Chosen. |

## The design

A timestamp is the start of its range plus the time. A range has 2^52 microseconds, and a leader follows its clock only through the first seven eighths of that, which end in 2094. A new history begins in the range after its data's, and counts all between as lost.
So no clock can have taken the lost history there. Tokens still compare as numbers, and there is room for 1,023 restores.

Nothing new is stored. The range is in the high bits of the last timestamp, and the folders and backups of earlier releases lie in range 0. The start of the new range goes where `--above` went. The estimate, the file `TIME` and the reliance on files' times are deleted.

Only three places take a timestamp for a time of day, and they drop the high bits: `now()`, and the messages of `backup` and `rebuild`. All others use differences within one history.

We chose 2^52 over 2^53 so that a client which keeps a token in a double is still exact after the first restore. The recipes use text or big integers.

## What is left

Two restores of one backup share a range, so the second depends on the first one's clock as before. [Nothing can detect that](whose-fault-it-is.md#what-nothing-can-detect), and `--above` with any token of the first moves the second to a later range.
Without it, a restore of an old backup can also begin in a lower range than the database that it replaces. That one's tokens are then ahead of the log, and get `22023` as they should.

## The tests

`ClusterIdentityTest.aRebuildLosesTheTokensOfClocksThatWentAheadAfterTheSurvivorsLastEntry` was an expected failure, and now passes for a day, 50 years and 1,000 years. `TimestampsTest` in the store shows that no clock leads out of a range.
Two tests of the estimate itself are deleted with it: that a restart keeps a file's time, and that tokens jump by an hour only if they were ahead. Those of clocks that were ahead before the backup are replaced by ones whose clocks go ahead after it, which is the harder case.

The leap had two side effects that tests found. It expired the recorded outcomes of writes at once, so those now go by time. And in seed 29 of the simulator a replica with an empty disk opened the new history in the old range. We first blamed the referee. Real replicas learn the start from their roll call, which the simulator's stand-in for Raft had left out, since the present time used to do as well.
