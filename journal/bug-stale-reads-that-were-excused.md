# Ten shortcuts let a stale read undo a commit

**Found by** three testers, of the check itself, of the clients and of the record of requests, and by our own list of known issues. In each, a read outside a transaction missed a confirmed commit, and a write on the same connection undid that. The tests are in `LostUpdatesTest` unless another class is named.

| What passed | Cause | Fix | Test |
|---|---|---|---|
| 9 of 10 saves after 80 stale reads | One refusal freed the whole summary of older reads. | A summary keeps the hashes of up to 4,096 keys, and a refusal frees one row. | `aRefusalForOneOfManyOldReadsExcusesNoOther` |
| A write over 5 s after a kept search, or after a standby's read of an unmirrored table | A read that only PostgreSQL could judge was then forgotten. | The last 16 are put to PostgreSQL however late. Older ones count as stale unless the log spares the row. | `StandbyTest.norCanOneOfATableThatIsNotMirroredLongAfterwards` |
| A value computed from the first read after a token | We had exempted that read. | The exemption is gone. | `itHoldsForTheFirstReadAfterAToken` |
| A save of row 10 after a read of row 7945 | Queries were compared by a weak hash of their binary values. | They are compared whole. | The tester's script |
| A save after a read of another schema's table, or of another page | Either counted as a second read. | It must be of the same table, and a page must show the row. | `aReadOfAnotherSchemasTableExcusesNothing` |
| A function or a view, after a read with `LIMIT` | The row might only have left the page. | It counts like any row. | `itHoldsForPagesCursorsAndReadsThatOnlySeemToBeTheSame` |
| Anything after a cursor `WITH HOLD` | The read was never noted. | It is noted when it is declared. | The same |
| A refused `DELETE`, function or write to a view, when it was sent again | Only an update of a changed column counted as sent again. | So does the same write with no read between. | `aRefusedWriteIsRefusedAgainUnlessAReadComesFirst` |
| A stale array or `jsonb`, after a second read | The driver spelt it otherwise. | Such values are also compared by their words, in any order. | `norDoesAnotherSpellingOfIt` |
| A claim by `updated_at = now()` | The column passed by its name. | It does not if the read chose or sorted its rows by it. | Two of the losing stories |

A tester also saw a refused `COPY` of the extended protocol end its session, since the error was put where PostgreSQL expected rows. It now comes before the `COPY` (`aRefusedCopyOfTheExtendedProtocolKeepsItsSession`).

**Cost.** More writes that took nothing from a read get `40001`. The users of `UpgradeTest` read a row, at once write it through another cluster, and later write it blindly on the first connection. They now read and write on separate connections.

## What stays open, and why

- **A value computed from the first of two copies.** After a stale 0 and a fresh 10, `SET n = 1` and `SET n = 11` differ only in a number that the client worked out. Refusing both would fail Rails's `lock!` and each pooled request that follows a stale page.
- **A claim that the client judges from `updated_at`.** Its read and its write are those of Rails's `touch`, byte for byte.
- **A summary that does not know its keys** ends if the client goes on to another write after a refusal, without reading. Otherwise a pooled connection would fail its first blind write to every row, for ever.
- **A second read that PostgreSQL answers** is known only by its words, so it may be of another schema's table.
- **A trigger that is made while a lone simple query waits for its lock.** Home cannot look at the catalog between such a query and its commit, and doubting each would refuse every write after a stale read. It would have to run the query by the extended protocol, which we have not tried.
- **We had no time for** an outer join's empty row, which `Misses.byKey` skips, an empty read with no plain equality, values that drivers spell in yet other ways, or a save of one of hundreds of rows that is sent again after any read.

The test of the token, and that of `jsonb`, also passed before their fixes, so they do not show them. The stories of claims were not run before theirs.
