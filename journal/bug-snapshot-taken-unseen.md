# A transaction had a snapshot that the site did not know of

**Found by** a tester of the clients.

**How it showed.** After `COMMIT AND CHAIN; SHOW tidemark.token` at `REPEATABLE READ`, a token that was handed in before the first query was ignored, and the query gave the older row. So it was if a `DO` block had raised the default level earlier in the message. The other way round, a
`READ COMMITTED` transaction got a needless `40001` if the session's default was higher.

**Cause.** `HeldSnapshot` went by the client's words alone. Tidemark's own unseen queries take the snapshot too, and so do `CLOSE`, `DEALLOCATE` and `DISCARD`. `SET TRANSACTION SNAPSHOT` brings one of any age. Words cannot tell the level once code has run.

**Fix.** All of these now count as taking the snapshot. Where the level is not sure and a token may be later, PostgreSQL decides: home first runs a query that fails only above `READ COMMITTED` (`Note.Guard`).

A tester of the core found the opposite mistake: a `SET TRANSACTION` that PostgreSQL had refused still counted, so the token of a `READ COMMITTED` transaction stopped rising. A level now counts only if it is asked for before any query, and no error follows
(`aLevelThatWasRefusedKeepsNoToken`).

**Cost.** That query, in those cases only. A session that has been handed any token gets `40001` in a transaction that imports a snapshot. A tester of the fix showed that this fails a parallel `pg_dump` that has a token, however old, which [a later fix](bug-parallel-dump-with-a-token.md) mended.

**Tests.** In `PassedTokensTest`: `aSnapshotThatItsWordsDoNotShowFailsALaterTokenToo`, `anImportedSnapshotFailsALaterToken` and `aLaterTokenFailsNothingAtALowerLevelThanTheDefault`.
