# A pool saved a stale copy on another connection

**Found by** a review of the check of stale reads. Node's pools read on one connection and write on another, and each session knew only its own reads.

[The first fix](proving-writes-independent.md#other-connections-of-the-pool) refused a table's only writer, and was taken out. A role's reads at a node never miss that role's confirmed writes there, so the second look must have met a later or a concurrent commit.

**Fix.** The same lookup is back, with narrower rules:

- The read gave one row, outside a transaction, in the last 10 s.
- The write commits by itself, sets several columns as the save of an object does, and gives one its stale value.
- The writing session has not itself written that row in the last 10 s.
- A read accuses nobody once another write to its row has overtaken its second look.

The lookup also gives an open transaction's second look a start of 20 ms on its role's next write to that row. Without it, a fresh read got `40001` in 2 of 4 tries when a second connection marked the row at once.

**Tests.** `LostUpdatesTest.anotherConnectionOfThePoolCannotPutTheStaleValueBack` had been expected to fail. `aRowsOnlyWriterIsNotRefusedForThoseWhoWatchIt` has the first fix's mistake.

**Cost.** Every update is now parsed in the site. A tester's pipeline of 40,000 took 6.6 s in place of 1.5 s. A client that never waited for replies also fell seconds behind, since each write looked at all earlier ones. Answered writes are now forgotten.

**Still open.** A computed value passes on another connection, since it looks like any blind write. So does whatever these rules leave out.
