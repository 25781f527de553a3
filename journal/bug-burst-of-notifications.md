# A burst of notifications stalled other sessions' results

A tester of clients updated 40,000 rows with a trigger that notifies. The listener needed 35 s, and another session's result of 1.4 MB took 34 s.

Each notification gets its token by itself, so each was a write of its own, and each write a segment of 80 bytes. After 256 KB the stream counted as long. The paced lane gives
every segment a whole turn, so it carried 1,000 a second, and they filled the 4 MB that all long streams share.

A stream now joins the writes that wait into one segment. So that they do wait, a long stream may have only 64 segments of under 16 KB on their way. The end of such a stream
may therefore wait for one acknowledgement. This is in `Stream`, and so holds for any flood of short messages, such as notices.

`TunnelTest.aBurstOfShortWritesCrossesInFewSegments` shows it.
