# A transaction undid a commit that had already returned

**Seen.** Home and a far site took turns to read a counter and write it back one higher, each in a transaction, and
never at once. Half of the increments were lost. A direct connection loses none.

**Cause.** The site answered the transaction's read, within its 2 s bound, from rows that lacked home's commit. The write
then went to PostgreSQL, which knew nothing of that read. We had reasoned that `READ COMMITTED` allows lost updates
anyway. It allows them only between transactions that overlap, and staleness made every transaction overlap the last.

**Why no test saw it.** The simulator and the checker judged each read against its bound, and each write by itself.
Neither asked what a write had been computed from.

**Fix.** Each such read gets [a second look](lost-updates.md), and the commit fails with `40001` if it would overwrite what
the read missed. A read outside a transaction cannot be tied to a write, so the recipes begin each request that is not a
`GET` with a fresh token. `LostUpdatesTest` and the simulator's `NO_LOST_UPDATE` both fail without the check.
