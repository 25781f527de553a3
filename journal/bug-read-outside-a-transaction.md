# A row that was loaded outside a transaction undid a commit

**Seen.** The manual admitted it, and a review of the known bugs measured it. At a site 150 ms from home, Django's `get()`
and `save()` of another column lost 19 of 20 confirmed increments. Active Record's `find` and `update!` lost 20 of 40.

**Cause.** [The check](lost-updates.md) followed only the reads of an open transaction, and both frameworks read outside one.

**Fix.** A session now follows every read that its site answers, and keeps what was stale after the transaction. A write that
commits by itself waits while a read of its row is in doubt. An update is also put to the role's other sessions that have
just read its row. [The design](proving-writes-independent.md#reads-outside-the-transaction) has the options, the costs and what is left.

**Tests.** In `LostUpdatesTest`: `itHoldsForAReadOutsideAnyTransaction`, `itHoldsForTheReadOfAnEarlierTransaction`,
`itHoldsLongAfterARepeatedCallAndManyOtherReads`, `neitherARefusalNorAFreshReadLetsTheStaleValueBack` and
`anotherConnectionOfThePoolCannotPutTheStaleValueBack`. `GeneratedSavesTest` and the simulator's `NO_LOST_UPDATE` cover it too.
