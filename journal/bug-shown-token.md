# `SHOW tidemark.token` gave the token from before its group

Testers of sessions and of faults found it. After a read that was passed through, a `CALL` or a `COMMIT AND CHAIN` in the same message or pipeline, `SHOW` gave a token that did
not cover them. The `ParameterStatus` was right.

**Cause.** PostgreSQL answers such a `SHOW`, from a value that an unseen statement sets. That took the log's position only after a commit that left no transaction open.

**Fix.** It takes the position after any statement that can read or write, and before a query that asks for the token beside its rows.

**Cost.** None to speak of.

**Tests.** The three in `PassedTokensTest` whose names begin with `aTokenThatIsShown`.
