# Two serializable transactions took the same seat

**Found by** a tester of the core, in the built-in database, with no fault.

**How it showed.** Two transactions each picked a free seat by `WHERE id >= (SELECT gen_random_uuid()) AND owner IS NULL ORDER BY id LIMIT 1`, and got the same one from a cache. Both set its owner, and both committed. The first booking was gone.

**Cause.** A cache sends home the text and label of each earlier read, and home finds its ranges by running it again. That assumes that two runs read the same. Home drew another number, and checked rows that the client had never seen. Chance is not the only way: [rival plans](../engine/sql/src/main/java/tidemark/sql/bind/Race.java) may break a tie under `LIMIT` differently at two nodes, though only mirrors have the statistics that make rivals today.

| Option | Against it |
|---|---|
| Send a seed with each call | It would mend chance only, and two plans draw in different orders. |
| Send the cache's own ranges | A result may come from a neighbour, from home or from a patch, so every answer would have to carry them. |
| Fail if home's rows differ from the client's | A query with chance would then never commit. |
| **Check everything that any run could use, if the rows differ** | Chosen. |

**Fix.** An earlier read carries a digest of its rows. If home's run gives the same, its ranges explain the client's rows as well as the cache's did. Otherwise home checks each scan's whole range, or its whole index if the range depends on chance or on other rows. The scans' own conditions still excuse rows that fail them.

**A wrong turn.** A result of over 1 MB comes in pages, and we first took the digest of the first page for the whole. A tester then got `40001` after every large read with a `LIMIT`, beside rows that were appended far beyond it. Such a read now has no digest, and gets the wide check only if its query is volatile.

**Cost.** A digest of each result in a transaction that may write. A transaction that picks a random free seat now gets `40001` if any free seat was taken meanwhile.

**Test.** `TransactionsTest.anEarlierReadIsCheckedOnTheRowsThatItsClientGot`. Without the wider check, three of its four queries commit.
