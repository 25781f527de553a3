# Long errors ran home out of heap

**Found by** a tester of the fix for [long texts](bug-long-text-killed-a-cache.md).

**How it showed.** Twenty clients each got an error that quoted a value of 100 MB, and the home node exited with `OutOfMemoryError`.

**Cause.** Each of home's connections held a message of up to 256 MB whole, and nothing bounded the sum.

**Fix.** Only the first 1 MB of an error or a notice is kept, and the rest is thrown away as it comes.

**Cost.** Such a message loses its end, and the fields after that. Its severity and code come first.

**Test.** `SplitterTest.aVeryLongErrorIsCutAndNeverHeldWhole`.
