# Small gaps in tokens

**Found by** reading our fixes for tokens. A tester of the core then showed the crash, a tester of the clients found the filled table, and the generated sessions the `42704`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A token that was never issued gave no `22023` in a pinned session or an open transaction. | Home checked a token only as it lent a connection. | Each later read has home check it too (`Note.Guard`), which takes a look only if the token is higher than any that it knows. | `PassedTokensTest.aTokenIsCheckedInASessionThatHoldsItsConnection` |
| After a position of an unknown server, in the start-up options or inside a transaction, `SHOW tidemark.token` gave a token that did not cover it. | The site takes such a position for 1 and makes the next read a strong one, which a `SHOW` is not. | That `SHOW` is passed through, at the cost of a round trip. | `PassedTokensTest.aPositionThatIsHandedToAHeldTransactionIsCoveredByItsToken` |
| After a crash of one server process, a good token could get `22023`. | The server keeps its start time, and loses the end of its WAL, which a token may have covered. | A pool's tokens for one server never fall, and it pads the WAL up to the highest with a message that nobody reads. | `TokenMakingTest.aTokenStaysGoodIfItsServerLosesTheEndOfItsLog` |
| A routine's `SET tidemark.max_staleness` was ignored. | The site reads only the client's words, and home left out Tidemark's own settings. | Home reads the bound back after a routine that names it. The site only ever lowers its own to that, since the connection may still have an earlier session's. | `PassedTokensTest.aRoutineMayLowerTheBound` |
| After `CREATE TABLE AS`, the token of a `REPEATABLE READ` transaction did not cover its rows. | Its tag is `SELECT`, so the site took the token that it had for that of the first rows. | Only a statement that has given rows, or found none, counts. | `PassedTokensTest.theTokenOfASnapshotThatBeganByFillingATableCoversItsRows` |
| A pipeline that ended a failed transaction and showed the token got `42704`. | Nothing had defined the setting on a new connection before the `Parse`. | The site now does. | `PassedTokensTest.aNewConnectionShowsTheTokenBehindTheEndOfAFailedTransaction` |

Leaping the offset after a crash was the other way, but nothing in a server's name changes then, so a site that had not heard would make tokens that are too low. A position that a direct writer read, or that a home node issued which has since
restarted, is known to no pool, and gets `22023` until the WAL has passed it.
