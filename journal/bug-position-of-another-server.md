# After a failover, a token did not cover its write

A tester of faults found three forms of it, each after an asynchronous failover or a restore.

- A connection missed its own write, because seals of the old primary that were still on their way closed its token.
- A home node that was cut off from the others gave tokens that were 2^32 too low, and took good ones for forgeries.
- So did `SHOW tidemark.token` beside a commit, at a site whose log was stalled.

**Cause.** A token is a position plus an offset, and each of these added the old server's offset to the new server's position.

**Fix.** The catalog names the server of the last seal, and now goes on doing so while it is empty. `Tokens` uses the offset only for that server. For any other, the reply waits for the first of:

1. a seal on that server, which brings its offset;
2. at the leader, a proof that the catalog is empty, whose timestamp no later seal can pass without covering the write;
3. 2.1 s, after which the bound on staleness covers the write, so that any token will do.

`SHOW` has only the third, for which the site holds back its replies. That was first a `pg_sleep`, and a tester of the fix found that it failed every such `SHOW` for a role that may not call it.

| Other option | Against it |
|---|---|
| Refuse statements on an unknown server | A mirror that cannot seal after a restart would stop every write. |
| Derive the offset from the server's start time | Two servers' clocks would have to agree. |
| Give a token that stands for "a strong read" | Clients keep the highest token, and would keep that one for ever. |
| Guess the next offset | A node that is cut off cannot know how many failovers it has missed. |

**Cost.** After a restart or a failover of PostgreSQL, replies wait for the first seal. While the mirror makes a new slot on a new server, they take up to 50 ms longer at the leader. Each takes 2.1 s at a home node that is cut off, or while the mirror can neither
seal nor empty its catalog. In that time the site answers nothing inside transactions, and reads do not go in convoys.

A tester of the fix showed that the last of these is too costly when it lasts, and that its tokens were all equal. [The next fix](bug-server-that-is-not-followed.md) widened the second way, and made them rise.

**Tests.** `FailoverTokensTest.aPositionBecomesATokenOnlyWithItsOwnServersOffset` and `aSiteThatHasNotHeardOfTheNewServerShowsATokenThatHolds`.
