# A steady lag of over a second stopped every copy and repair

**Found by** `RepairTest`, which once failed on a busy machine. Its writers were then slowed, with no cause proved. That has been undone.

**How it showed.** With home pinned to one core, the test's writers hold the stream 1.0 to 1.5 s behind, at 14 seals a second. The repair then stood at one point for 5 s, and at another for 7 s. It moved only when the lag fell below a second.

**Cause.** A copy or a comparison waits for a seal after each snapshot. It asked as a reader does, and a reader's demand is refused after a second. It then asked anew, which needs a later heartbeat. In a steady lag no such demand is ever met.
The test's own strong reads are refused in the same way, which is why it reported "no seal" though seals probably went on.

**Fix.** Such a demand is patient, unless its table is locked: it waits for its heartbeat however late that comes.

**A second mistake, found by reading.** A table that outruns the stream is given up, but that was judged in rows a second. A hundred rows of 300 KB could never be blamed. A row now counts once for each 500 bytes.

**What is left.** The test turns off the giving up of tables, so a home that is starved for all of 90 s would still fail it. We did not reproduce a stall of that length.

**Tests.** `RepairTest.aComparisonEndsThoughTheStreamStaysBehind` and `BacklogTest.aFewRowsWithLongValuesThatOutrunTheStreamRestTheirTable`.
