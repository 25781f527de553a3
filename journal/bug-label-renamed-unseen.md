# An enum label that was added, written and renamed unseen stayed misspelt

**Found by** a tester of the core, from a lead of a tester of the mirror.

**How it showed.** While home lagged, a label was added, written by a transaction that stayed open, and renamed. After the commit the sites served the first spelling, and home raised no doubt.

**Cause.** The stream gives a label as it was called when its row was written. Home noticed a renaming only of a label that an earlier reading of the catalog had.

**Fix.** Every streamed row is held against the labels that its columns have now, inside arrays and domains too, and on the way to a draft. A row with another is looked up in PostgreSQL before its table is served again.

That alone would pass a row whose first spelling has since been given to yet another label, and the catalog does not show that a label was ever renamed. So a row with any new label is looked up too, if its transaction
began before the heartbeat that followed the reading.

That second rule is kept in memory, so [a new connection has to work it out again](bug-label-reused-across-a-reconnect.md).

**Cost.** One look-up in a set for each streamed enum value.

**Tests.** `WrongRowsTest.aLabelThatWasAddedAndRenamedBetweenTwoReadingsOfTheCatalogIsNotServed` and `aRenamedLabelWhoseFirstNameHasGoneToAnotherIsNotServed`. Both failed before.
