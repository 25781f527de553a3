# A copy of the primary took over by answering first

**Found by** a tester of the operator's tools.

**How it showed.** A standby was made from a snapshot of the primary's disk, so it had the slot, and was started without `standby.signal` while home was down. When home started, the copy answered 10 ms sooner than the primary and replaced
it for good. A confirmed row was gone, and 10 of 10 later inserts never reached the primary.

**Cause.** A host with the slot may take over while the primary is down. At a start, a primary that had not answered *yet* counted as down.

**Fix.** Home judges no primary until it has asked every host, or for 3 s. It then takes the one that `TIMELINES` names first, which sets the copy aside. If two servers have the slot, and neither that file nor their timelines tell them apart,
it uses neither and says why. That is the case when the copy is the first standby to be added to the URL. One of them going down settles nothing, since it may be the real one.

At first both twins were recorded in `TIMELINES`. A tester showed that the copy then kept its right after it had been mended, so that a later base backup at its address took over. A twin is now not recorded, which
`aCopyThatWasMendedKeepsNoRightToTakeOver` shows.

We thought of choosing the slot that has got further. But a restarted server's slot falls back to what was last saved, so that is no proof.

**Cost.** With such twins, statements fail until one is a standby, or home is restarted without it.

**Still open.** A second tester paused the primary's postmaster for the first 7 s of home's start, and the copy took over as before, in two runs of two. After 3 s, a host that has not answered counts as down, and a host with the slot may
replace one that is down, since that is how a disk that has moved to another machine looks. Refusing that would close the hole, and would make every such failover wait for an operator. We have not tried it.
`SuccessionTest.aCopyWhosePrimaryAnswersOnlyAfterTheFirstLooksDoesNotTakeOver` is expected to fail.

**Tests.** `SuccessionTest.aCopyThatAnswersFirstAsHomeStartsDoesNotTakeOver` and `aHomeThatKnowsNeitherOfTwoPrimariesUsesNoneUntilOneIsAStandby`. The tester's cases pass.

**Later.** A copy now takes over only when [an operator adopts it](adopting-a-primary.md).
