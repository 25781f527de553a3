# A half-fetched portal could hang its session, or fail a transaction that only read

A site holds the rows of a portal that is [fetched in parts](trips-of-reading-requests.md), and gives PostgreSQL the rest when the transaction goes home. Three faults lay in that step. None gave a wrong row.

## No ReadyForQuery

After one fetch, with the site cut off, a simple query got its error and then nothing, so its client waited for ever. A `statement_timeout` that struck during the hand-over did the same.

**Cause.** The rest of the portal goes as a Parse and a Bind of the site's own, ahead of the client's Query. After an error in those, the protocol skips all up to a Sync, and a Query has none. The site followed that rule for its own errors too.
I met it by chance, in a test of the third fault.

**Mending.** When the site fails what is unanswered, it passes over its own messages. When PostgreSQL fails one, the site sends the Sync that is missing.
If the client has sent more by then, PostgreSQL may have skipped some of it and run the rest, so that counts as a lost connection. This covers whatever else the site puts before a Query.

A Sync after every hand-over would have let the Query run behind a failure, with two errors for one request. `DECLARE` needs no Parse, but cannot mix text and binary columns as JDBC does. Neither was built.

## `40001` without a write

A transaction fetched from a table that had just been written, made a savepoint, and fetched again. That fetch failed as [a stale overwrite](lost-updates.md).

**Cause.** The site kept no statement for a portal that it had handed over, and an unknown portal may write anything and commit. The generated test had no writer beside it.

**Mending.** The portal keeps its text. My first mending missed a write and a fetch in one pipeline, which is judged before the hand-over. Closed portals also leave the site's list now. It is emptied at 1,000 names, which a loop of JDBC's inner queries would reach, losing the outer one. That was reasoned, and not shown.

## `34000` for `25P02`

The site forgot its portals at an error of its own, and PostgreSQL had never had them. It now keeps their names, and refuses the fetch itself. Such a name may be bound again, since the client may have closed it unseen, and must be able to roll back.

A portal whose rows all came at once is still not handed over, so SQL's `FETCH`, `MOVE` and `CLOSE` do not find it. Nor does an Execute in a pipeline that is passed through, or one after a failed pipeline that would have closed or rebound it.
Of 1,000 random transactions that misuse portals freely, four got `34000` for these reasons. Before, 62 of 600 differed from PostgreSQL.

We tried handing such a portal over as a query of no rows, when a lone `FETCH`, `MOVE` or `CLOSE` names it. All three then answered as PostgreSQL does. But in two of three trials a later Execute met a closed connection. The cause was not found, so the change was not kept.

Those trials also showed [a wrong row](bug-portal-lost-its-row-numbers.md).

## Checks

`FetchedInPartsTest` failed on each of the three. Its generated transactions now go on after the site's own errors.
