# After 100,000 refusals, a full disk gave 08007

**Found by** reading the cap that came with [recorded refusals](fault-checks.md), and shown by the test below.

**How it showed.** With the built-in database's disk nearly full, the first 100,000 writes got `53000`. Every later one waited 4 s, and got `08007`.

**Cause.** A refusal settles a write only if it is recorded, since another copy of the write may be on its way. Recording takes room, so it had a cap, which only
the end of the shortage reset. But outcomes expire, and the log is cut.

**Fix.** The cap is reset ten times a second while 32 MB are free. Below that the answer becomes `08007` as before, which is true, and ends with the shortage.

**Test.** `DiskDatabaseTest.everyRefusalIsAnOutcomeWhileThereIsRoomToRecordIt`.
