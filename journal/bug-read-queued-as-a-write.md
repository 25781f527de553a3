# A read queued as the write that had its name before

**Found by** `simulate --two-clusters`, in seeds 2140 and 2816 of 4,000. A plain read had no answer after 5 s.

**Wrong guess.** Both seeds had a full pool and several failovers, so we looked for waits that add up, and sixty runs of ten failovers each showed nothing.
The failovers had no part in it. Printing each lease's state when its site said that it was overdue showed the read waiting as a write does, for as long as the queue moves.

**Cause.** The site decides what a group needs before it sends any of it. It looked up each `Bind`'s statement by name, and so found the statement that the group's own `Parse` was about to replace.
Most drivers use the unnamed statement for everything, so a read that followed a write or a `ROLLBACK` counted as a write. Under overload it was not rationed, could take the connections that are kept for writes,
and joined no convoy. Nor did it ask home to check a token that had never been issued.

**Fix.** The route to the standby already left out such statements, and both now share that code.

**Test.** `FullPoolTest` fills the pool with transactions that keep running. It needs no fault, and failed with the seeds' own message. Both seeds passed with only this change.
