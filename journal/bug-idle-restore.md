# After a restore, the mirror waited until somebody wrote

**Found by** a tester of the mirror, and by a tester of histories.

**How it showed.** PostgreSQL was restored from a copy of its disk, slot and all, and its WAL passed home's last seal before home was back. No table was served again until a mirrored table was written.

**Cause.** A new stream must first deliver the last sealed commit, or some other that shows it to be gone. Heartbeats began only after that, and nothing else commits on an idle server.

**Fix.** Heartbeats begin as soon as the stream has nothing to give.

**Cost.** None.

**Test.** `OutagesTest.aRestoreIsNoticedAlthoughNobodyWrites`, which failed before.
