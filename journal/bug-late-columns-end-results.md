# An update of an unused column ended a result, in a table of over 63 columns

**Found by** a tester of the sites' queries. No answer was wrong.

**Cause.** The log names changed columns in 64 bits, and the last stands for all the later ones.

**Fix.** Where that bit is all that a change and a scan share, the check compares the scan's own columns in the old and
the new row. The log's format is as it was.

**Cost.** Such a check walks both rows once.

**Still open.** A change whose rows the log does not carry goes by the bit alone. That is a bulk change, or one that
arrives as a summary. Nor can a bulk change be held against a query's conditions, so it ends each result whose ranges
and columns it touches. No check can do better without the rows, and sending them is what a bulk change avoids.

**Test.** `NeedlessEndsTest`, which has the open half as an expected failure.
