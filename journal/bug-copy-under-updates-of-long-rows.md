# A long copy could be given up again and again under updates of rows with long values

**Cause.** An update leaves out the long values that it does not change. If the copy has not stored that row yet, the update waits in memory for a snapshot with those values.
Most waited until the last page had been read, and a copy that collects too many is given up. So the bound was on the updates of the whole copy, which grow with its length. Each retry met the same end.

| Option | |
|---|---|
| Fill the table by a comparison, as [after broken copies](bug-first-copy-never-ended.md) | Not built. A comparison keeps such keys too, under a bound of its own. |
| **Read those rows by their keys once they take an eighth of the bound** | Chosen. Most copies never come so far, and are as before. |

**Result.** A table had 40,000 rows with 5 KB each behind 1.2M short ones, and up to 3,000 of the long ones were updated a second. The bound was cut to 8,000 rows.
It was served after 10 s, against 39 s before. Each is one run on a busy machine, and the old code ran at a lower priority, so they show little.
With up to 40,000 updates a second, that bound is a fifth of a second's worth, and the copy still does not end.

**A trap.** A reading by keys can now outlast the copy, and its window then hears no more of the stream. Its rows would have overwritten newer ones, so a copy that is whole stores nothing more. We found that by reading.

**Test.** `SortedCopyTest.rowsThatLackTheirLongValuesAreReadAheadOfTheirPages` holds the copy up with locks.

## Forgetting instead of failing

Any bound on the waiting rows can be outrun, so a copy is no longer given up at that bound. An update that finds no room is forgotten, which leaves its row as one that has not been read. If any was, all pages are read once more, after two seals,
so that no window still counts it as touching its row. A row that has been stored never lacks a value again, so each pass keeps what the last one gained. The bound now counts the values that an update does bring, too.

**Cost.** Each further pass reads the whole table.

**What failed.** Our first test also gave a ninth of the rows a new key at every other seal, with room for 1,000 waiting rows and 1 MB for a seal. It did not end in 90 s, and we did not prove why. Two causes fit.
A row whose key moves between every snapshot and its seal is never completed. And during a copy an update of a stored row is written whole, so a seal with more of those than its memory holds starts the copy again. Both remain.

**Tests.** `SortedCopyTest.aCopyGoesOnThoughMoreRowsLackTheirLongValuesThanMemoryHolds`, and `aReadingThatOutlastsItsCopyStoresNothing` for the trap.

**The first of those failed once in CI,** with "the copy began again". Its hold took a lock at the sealer's next call, but a sorted round waits for no seal between its ranges, and could be past it by then.
The update then met rows that were already stored, which is the second cause above. We suspected [the fix for swapped keys](bug-copy-of-swapped-keys.md), but with a late lock the code from before it failed 7 runs of 8.
The lock is now taken on the copy's own threads, before any reads a second range. The workload and the assertions are the same, and the log now says why a copy is given up.
