# Two small faults that came with other fixes (open)

**Found by** a tester of those fixes. Neither has a test yet, and no fix has been tried.

**`SET UNLOGGED` on an append-only table gets `42501` through Tidemark.** `Clearance` now puts `LOCK TABLE ONLY` before the statement. That needs the right to update, delete or truncate, which an owner may have revoked from itself, whereas `ALTER TABLE` needs only ownership.

**A cancel that finds a session idle can fail a later statement.** `Router` takes any bytes in its inbox for a statement that is still arriving, and keeps the cancel for it without limit. A `Parse` or `Close` with no `Sync` is such bytes, and PostgreSQL ignores that cancel.
