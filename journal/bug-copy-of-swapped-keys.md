# A first copy never ended while long rows kept swapping their keys

**Found by** a tester of [the fix for rows that get new keys](bug-copy-chased-a-moving-row.md).

**How it showed.** The table was never served, and home read it again and again. No answer was wrong.

**Cause.** A moving row was known only by a key that no other row had had during the reading. Rows that swap share every key.

**Fix.** A reading now asks for its snapshot, and each move carries its transaction's id. The snapshot shows a row under the key that it had before the first move which the snapshot does not see.
That replaces the earlier rule. If the row's last move is not sealed yet, it keeps the values in memory, and its next update or reading stores it.

**Cost.** Each reading takes one more query while any row lacks values. A further pass for a moving row is no longer sorted, since a sorted round mixes many snapshots.

**Wrong guesses.** Our first test swapped keys from a thread of its own, and passed without the fix on a busy machine. So did a script against the release, with twelve such rows: one quiet reading is enough.
Our second swapped at every call of the stream, and so starved the seals. It now swaps once in each seal.

**Tests.** `SortedCopyTest.aCopyEndsThoughLongRowsSwapTheirKeysBeforeEverySeal` timed out without the fix on one of its two servers. `aRowThatHasMovedIsKnownOnlyByItsKeyInTheSnapshot` replaces the test of the earlier rule.
