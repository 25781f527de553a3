# A transaction's own token claimed writes that its snapshot lacked

**Found by** reading our fix for [a token that is later than a snapshot](bug-token-newer-than-snapshot.md), and then shown by a test.

**How it showed.** A write committed while the first query of a `REPEATABLE READ` transaction ran. The transaction's token is read after that query, so it was higher than the write's. A client that sent its highest token with the next query got the older row.

**Cause.** That token has to cover all that the snapshot shows, and we let a client hand it back as if it claimed no more than that.

**No number is exact.** PostgreSQL shows commits in another order than it logs them, so a snapshot can have a later commit and lack an earlier one, with a seal between them. A token that covers the first claims the second.

| Option | Against it |
|---|---|
| Fail every token that is above what the site had before the first query | It is exact and simple, but a client that sends its newest token with each query could never finish such a transaction. |
| Report a token from before the snapshot | It would not cover the transaction's rows at another cache. |
| Read the position in the very statement that takes the snapshot | It narrows the gap, but commits that are still being flushed stay in it. |
| Have home compare the WAL's position before and after | Heartbeats move it, so an idle database would fail one time in ten. |

**Fix.** The site proves that the query misses nothing (`OwnToken`). Home tells it a sealed timestamp that the snapshot has, and the site waits up to 0.5 s for its log to reach the token. The query may run if nothing was committed between the two and every table is mirrored, or if it reads only mirrored tables that
have not been written since. Otherwise it gets `40001`. An `INSERT`, `UPDATE`, `DELETE` or `MERGE` may always hand that token back, since the promise is one of reads, and PostgreSQL itself fails a write that meets a later version of its row.

**Cost.** On a busy database, a query of a busy table that hands back its transaction's token gets `40001` at nearly every try, and rightly so. Such a client has to hand in its token with the first query only.

**Tests.** In `PassedTokensTest`: `aTransactionsOwnTokenFailsAQueryThatWouldMissAWriteMadeDuringTheFirst`, `aTransactionsOwnTokenFailsNeitherAQueryOfOtherTablesNorAWrite` and `aTransactionMayHandBackItsOwnTokenOrRepeatAPosition`.
