# A session's own token was refused after two failovers in quick succession

**Found by** the simulator, in 6 of about 3,500 seeds that had never been run. It was not shown on a real cluster.

**How it showed.** A standby was promoted and answered some statements, and was replaced by a server with a shorter log before the mirror had sealed on it. Sessions that had been handed no token then got `22023`, "the token is ahead of
PostgreSQL's log", for each statement.

**Cause.** Tokens on a server that the mirror does not follow yet have [a foreseen offset](bug-server-that-is-not-followed.md). Nothing recorded them, so the next server got the same offset, and its positions were lower.

**Fix.** A home node remembers the highest token that it has foreseen. If the next server that it knows is short of that by 16 MB or less, it pads that server's log, as it already did after a crash of one server process.

Reading that code showed a second fault. Until the padding is written, every write got the same token. An open `REPEATABLE READ` transaction knows a later write only by its higher token, so it would have given its older rows
and no `40001`. Tokens now rise by one whenever a log that is known to be short has grown.

| Other option | Against it |
|---|---|
| Have the mirror leap twice, past all that could be foreseen | A home node that is cut off would foresee too low a token, which gives an open snapshot a wrong answer in place of an error. |
| Accept any token that is a little ahead, and pad the log to it | Whoever can alter a cookie could make PostgreSQL write WAL. |
| Derive the offset from the server's start time | Clocks may go back, and timestamps have room for only eight years of seconds. |

**What is left.** Only the node that foresaw a token knows of it. If that node dies between the two failovers, or the second server lacks over 16 MB, the token still gets `22023` until the log has passed it. A new session has no such token.
`TokenMakingTest.aForeseenTokenOutlastsItsServerAndItsHomeNode` is expected to fail.

We then built the second option in a narrow form: a node accepted any token within 16 MB of where it had first met the server, and padded the log to it. That test passed, and two others failed, since tokens that nobody had issued were accepted too.
That cannot be avoided. With the second server and the node both gone, the survivors see the same whether the token was issued or made up. It would also have left the case of over 16 MB, so we took it out.
Recording each foreseen token with a majority would not do either, since the node that foresees may have none. What remains is an error, and never a wrong row.

**Tests.** `TokenMakingTest.aForeseenTokenStaysGoodIfItsServerIsReplacedBeforeAnySeal` and `tokensRiseWhileTheLogIsShortOfThem`.

[The caches now remember such tokens too](bug-token-died-with-its-home-node.md).
