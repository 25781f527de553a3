# Two small faults that came with other fixes

**Found by** a tester of those fixes.

## `SET UNLOGGED` on an append-only table got `42501`

`Clearance` puts `LOCK TABLE ONLY` before the statement. That needs the right to update, delete or truncate, which an owner may have revoked from itself, whereas `ALTER TABLE` needs only ownership.
Without that right, the block now gives the table the owner that it has, which takes the same lock and changes nothing. `LOCK` stays for all other tables, since the `ALTER` sets off event triggers.
`HarmTest.anAppendOnlyTableThatIsJustBeingPublishedMayBecomeUnlogged` shows it.

## A cancel that found a session idle failed a later statement

`Router` took any bytes in its inbox for a statement that was still arriving, and kept the cancel for it without limit. A `Parse` or `Close` with no `Sync` is such bytes, and PostgreSQL ignores that cancel.
Home had the same fault once a `Flush` had begun the group, since those messages are then sent on at once. A cancel now counts only while a message is incomplete, or one that runs or awaits something is unanswered.
`CancelsTest.aCancelWhileNothingRunsStopsNothing` shows both.
