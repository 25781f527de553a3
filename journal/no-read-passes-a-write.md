# No read passes a write

## The problem

[Imprints](imprints.md) let a read pass a confirmed write of its role if, laid on the site's rows, the write could not change its answer. That proves that the answer is the one of *the site's state plus the write*. PostgreSQL never had that
state. It ran the write on a later one, which others had changed, and [three bugs](bug-read-passed-a-write.md) came of the difference.

## Options

| option | against it |
|---|---|
| Do not place a write by the site's copy of its row | It mends the moved row only. A join never scans the range of a child whose parent it lacks. |
| Wait for any write to a table of the query | It mends the join too, but not a claimed job whose order is in another table. |
| Pass a write whose reply told nothing that the site lacks | Hardly any reply is provably such. `UPDATE 1` says that the row was there, that it met the condition and the checks, and that whoever had locked it has finished. `INSERT 0 1` says that the parent exists and that the key was free. What is left is a blind update by key that waited for no lock, and the reply does not say whether it waited. Not built. |
| Hold the write's reply until the site's log has it | A confirmation may not wait for a distant cache. |
| **Every read of the role waits for the log** | Each write stops its role's readers for a seal. Chosen, since it needs no proof. |

The same argument holds for every other reply. A count in an open transaction, a lock that was got and a query that was passed through all tell the application of commits. So each token that home gives a session now raises its role's at that
cache, and so does the label of an answer from another node. Only commits, collisions and errors of writes are told to the neighbours as well, since a notice costs a message to each of them.

`PendingCheck`, [the index of pending writes](pending-index.md), the imprints of collisions and the imprints in notices are deleted.

## Why a transaction's own imprints stay

A transaction still reads in the site beside its uncommitted writes. There the read first waits for the token of PostgreSQL's last reply, so the site's rows include all that the write ran on, and the written rows are locked from then on.
`CollisionsTest.aWriteIsFoundWhereAnotherHasJustMovedItsRow` has both forms.

## Cost

The log trails a reply by about 5 ms, so 200 writes a second through one site keep a token ahead of the log for most of the time, and most of that role's reads then wait for a seal. This rule was measured when it was
[first rejected](shared-token.md): at 900 writes a second the median read took 3.6 to 4.6 ms in place of 0.3 to 0.6, and the p99 was 17 ms. Reads that are passed through now cost their role the same, and their seals are paced at 10 ms.
While the log is stalled, one write sends all its role's reads home, where it sent only those of its rows. Other roles, direct writes and forwarded writes pay nothing.

A write in an open transaction waits for one look at home if the site has asked for none, as a near site does not.

## What a lease between neighbours would take

This was worked out before [the lease was built](leases-between-neighbours.md).

A write may wait 10 ms for its site, so a reader's lease from a writer must be shorter than that, and be timed from the reader's own request. Renewed every 4 ms between 150 caches, that is 37,000 requests a second from each cache, and as many
answers. One grantor for the site would bring it to 250 from each, with the writer telling the grantor in place of all. Either way a pause of 10 ms in the grantor makes every read wait for a proof from home, a round trip. A reader may stop
asking a dead cache only once that cache is sure to confirm no more writes, and membership is now only a hint. So home would have to keep each site's list, and refuse the writes of a cache that it has struck off.
