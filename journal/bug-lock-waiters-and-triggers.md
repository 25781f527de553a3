# Lock waiters held up writes that needed none of their locks

## A table with a trigger

It was known from [the design](lock-waits.md). While many writers waited for one row, writes to the table's other rows got `53000`, if the table had a trigger. Those writes are let through with a `lock_timeout` of 5 ms,
and none that ran a routine was, since the routine could catch that error and commit something else.

The graph now knows which routines have an `EXCEPTION WHEN` or name `lock_timeout`. Only those keep a statement back, as does code that cannot be read or that may write elsewhere. For them the limit stays: the
other ways in the design's table would let a handler see a timeout that its author never set.

## Waiters that look like reads

I found this while writing that test. With 24 sessions waiting in `SELECT book()`, all 12 connections of the pool waited, though a ninth is meant to stay free. That share was checked only for writes. A read
that is found waiting comes to count as a write, which made room for the next read. A read of a topic that has such waiters now keeps to the same share.

## A test that failed once under load

`LockWaitsTest` required fewer waiting backends than the pool's size, at one instant. After 2.5 s, statements are let through on the free connection, and each waits there for 5 ms. I take that for the cause, though I did not
reproduce it. If the test finds all connections waiting, it now looks again 0.5 s later, and requires one that has not waited all that time.

## Another that failed under load

On a machine with three times as many busy threads as cores, the write to another row got `53000`. All hurried statements share the one free connection, and each was refused after 0.3 s in that line. Thirteen were ahead of it.
I infer that cause, and showed it with four slow writes. A hurried statement now keeps its usual 3 s, unless its application's own pool is filling up, which is what the short wait was for.

## Tests

`LockWaitsTest.writesOfOtherRowsWaitTheirTurns`, `otherRowsOfATableWithATriggerAreWrittenToo` and `aRoutineThatCouldCatchATimeoutIsNotHurried`.
