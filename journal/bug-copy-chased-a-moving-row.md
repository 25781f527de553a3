# A first copy never ended while a long row kept getting new keys

**Found by** a developer who was mending [copies under updates of long rows](bug-copy-under-updates-of-long-rows.md).

**How it showed.** The table was never served, and home asked PostgreSQL for the same rows for ever. No answer was wrong.

**Cause.** An update leaves its long values out of the stream, so the copy reads such a row by its key. This row had left each key before the query ran. When a reading of pages did find it, the stream had
moved it again before the rows were stored, and it counted as a new row for which that snapshot was too old.

**Fix.** An incomplete row keeps its identity when it moves. Each reading notes, for each touched key, whether one such row alone has had it. What was read at that key must then be that row, and supplies its values.
They are stored only once its last move is sealed, or that seal could delete them with the key's former row. After ten readings by key have missed a row that moves, the pages are read again.

Our first version planned those pages as any copy does, up to the table's present end. It took 58 s in one run and 1.6 s in the next. We take the cause to be that a row which is updated so often
has mostly gone to a newer page. The last range is now open, and the two runs of a smaller test took 18 s together on a busy machine.

**Cost.** Such a table is read at least twice. A row that moves between ranges can slip through a pass, which costs another.

**Tests.** In `SortedCopyTest`, `aCopyEndsThoughALongRowGetsANewKeyBeforeEverySeal` was an expected failure of `Merge` alone, and now runs against PostgreSQL. `aRowThatHasMovedIsKnownOnlyByAKeyThatItAloneHasHad` holds the two conditions.
With the old rule the second failed in both of two runs, and the first in one. With the fix the first passed ten times of ten.

**What is left.** A tester of the fix found that long rows which keep swapping their keys share every key, so none is ever known. The copy then does not end, as before, but it read the whole table 20 times in 16 s, against twice. [A later fix](bug-copy-of-swapped-keys.md) replaced this rule and its second test.
