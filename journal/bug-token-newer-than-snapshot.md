# A token was ignored once a transaction had its snapshot

A tester of the clients found it. In a `REPEATABLE READ` or `SERIALIZABLE` transaction, a read with the token of a later write gave the older row.

**Cause.** Once PostgreSQL had the transaction, nothing compared tokens with its snapshot.

**Fix.** `HeldSnapshot` remembers the highest token that the site had before it sent the first statement that could take the snapshot. A token above that
fails the next query with `40001`, as in the built-in database. The session's own token will not do as the bound: it is read after each reply, and so lies
above the snapshot.

To fail one statement of a group that is passed through, the site has PostgreSQL run a `SET` of a setting that does not exist, and replaces the error
(`Veto`). PostgreSQL then skips and rolls back by its own rules. Waiting for earlier groups and failing it in the site was the alternative, but that cannot
be done after a `Flush`.

A tester of that fix found that a client which sends its own newest token with each query, or the same WAL position, got `40001` at every try. So the token of such a transaction now stays at that of its first rows, which
covers all that it can read later, and exactly that one may be handed back, [if the log shows that the query misses nothing](bug-own-token-beyond-snapshot.md).

**Cost.** The bound errs low, so a token that the snapshot does cover can fail if it is first handed in after the first query. Where the
statements' words leave the level in doubt, [PostgreSQL decides](bug-snapshot-taken-unseen.md).

**Tests.** `PassedTokensTest.aTokenThatIsLaterThanTheSnapshotFailsTheNextRead`, and its opposite, `aTokenThatTheSnapshotCoversFailsNothing`.
