# `SHOW tidemark.token` gave the token from before its group

Testers of sessions and of faults found it. After a read that was passed through, a `CALL` or a `COMMIT AND CHAIN` in the same message or pipeline, `SHOW` gave a token that did
not cover them. The `ParameterStatus` was right.

**Cause.** PostgreSQL answers such a `SHOW`, from a value that an unseen statement sets. That took the log's position only after a commit that left no transaction open.

**Fix.** It takes the position after any statement that can read or write, in any client encoding. Reading that fix showed a further gap: a query that asks for
the token among its rows takes its snapshot after the unseen statement, and much later if it waits for a lock. In a `Query`, the setting's name is therefore replaced by a subquery that sets it again. A `Bind` takes
its snapshot before the unseen statement runs, and needs nothing.

**Cost.** None to speak of.

**Tests.** Those in `PassedTokensTest` whose names begin with `aTokenThatIsShown`.
