# `SELECT * FROM tidemark.use_token(...)` failed on PostgreSQL 15

**Found by** a reader of [the fix for a prepared `use_token`](bug-token-call-in-postgres.md), which had caused it.

**Cause.** The call is replaced by a subquery when it is passed through. After `FROM`, PostgreSQL 15 wants an alias for that, and no version takes `WITH ORDINALITY`.

**Fix.** The subquery is wrapped in a `CAST`, which the grammar allows wherever it allows a call, and which keeps the column's name. Adding an alias instead would have meant telling from the words whether a call stands after `FROM`.

**Cost.** An error's position in such a statement is off by 46 characters for each call before it.

**Test.** `OwnSettingsTest.aTokenCallMayStandAfterFrom`.
