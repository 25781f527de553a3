# The first copy of a table with long values ran home out of memory

A tester found it by reading [the sorted copy](first-copy.md), before its release.

## How it showed

A table had 400,000 short rows and 3,600 of 7 MB. A home node with the default settings ended with `OutOfMemoryError` about 80 s after it was ready. No answer was wrong.
Any home node that took over would have begun the same copy.

## The cause

A round is meant to stop at 600 runs, or at a quarter of the free disk. It looked at those bounds only between ranges, and a range is 2 MB of the table's own pages.
PostgreSQL keeps long values elsewhere, so one range can lead to tens of gigabytes, and the sorting file had no bound at all.

The figure of 600 also took a merge to need 32 KB for each run. A block ends only after a whole row, so here it needed 7 MB for each of some 500 runs, in a heap of 3 GB.

## The fix

The bounds are now looked at for each megabyte, and there is a third: the longest rows of all runs together may take as much memory as one run. What is left of a range then goes into the store unsorted, as a small table's rows do.
Giving the round up would have been simpler, but a `COPY` is read to its end, so such a range would have been read twice.

The same table was then served after 89 s, in one run on a busy machine. Such a table gains little from the sort.

## The test

`SortedCopyTest.longValuesDoNotTakeARoundBeyondItsBounds` watches the size of the sorting file. It had all 51 MB of the table's long values, where 20 are allowed.
