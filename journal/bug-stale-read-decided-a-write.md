# A stale read made an ORM drop a save, or make a duplicate

**Seen.** A tester of everyday use ran unmodified code in a transaction that began 20 ms after a commit at home. SQLAlchemy left
`locked = true` out of its `UPDATE`, since the stale row had that value, and the account stayed unlocked in 10 of 10 tries.
Django's `get_or_create` made a second row in 10 of 10.

**Cause.** A write to another column, and an insert under a new key, were taken to be independent of the read. Neither undoes a
commit, but the read had decided both.

**Fix.** Neither is a proof any more. [The design](proving-writes-independent.md#another-column-and-an-insert) has the reasons.

**Tests.** The stories of `LostUpdatesTest` that set `note` or insert into `@__serial`, which used to be among the harmless ones, and `GeneratedSavesTest`.
