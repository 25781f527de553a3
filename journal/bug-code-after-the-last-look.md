# Code that ran after the last look, or that no call named, undid a commit

[Two holes](bug-branch-of-a-trigger.md) in [the check of overwrites](lost-updates.md) were known. We listed their siblings before mending either, and all 14 new forms that could be set up committed over home's commit.

## Code that runs after the last look

Home proves that the site's catalog was good enough by a look after the writes. Whatever runs between that look and the commit can wait for a migration's lock, and then fire its trigger.

| What ran there | Now |
|---|---|
| The writes of a simple query that goes on after its `COMMIT`, or ends with `AND CHAIN` or `PREPARE TRANSACTION` | The query is cut before its first commit, if the site's parser proves that the rest has no syntax error. Errors in the rest keep their positions. |
| Those of a query that cannot be cut, as when it ends what a Flush kept open | Home doubts it, so it commits only if its reads were fresh. |
| A deferred trigger, in any protocol | Home runs `SET CONSTRAINTS ALL IMMEDIATE` before the look, and rolls back if that fails, as the commit would have. |
| A function that was made, called and dropped before the commit | A transaction with a call or a rare operator is doubted if any routine was altered or dropped beside it. |

We weighed three other ways to cut a query.

- Doubting every such query is simplest, but fails `n = n + 1; COMMIT; SELECT 1` after any stale read.
- Cutting with no proof of syntax would run writes that PostgreSQL would have refused whole.
- PostgreSQL could prove the syntax, behind a savepoint and a statement that fails. But each such commit would put an error into its log.

Doubting every transaction with a deferred trigger would have cost a ledger with a balance check two more trips at each commit. Running those triggers early costs a trip inside home.
It puts them under `statement_timeout`, which a commit is not. Foreign keys alone do not set it off.

A trigger, a view or a default cannot be dropped before the commit, since the transaction holds a lock on its relation.

## Writers that no call names

| Form | Now |
|---|---|
| An operator, a cast, a domain or a stable function that reaches a computed `EXECUTE` or another language | Code that cannot be read counts as a writer. We had feared the cost, but such code pins its session already. |
| The same with `format('UPDATE %I ...')` | A computed target counts as any table. A computed read counts only if some view or policy writes. |
| `row.function`, with no parentheses, and `query_to_xml('SELECT save()')` | Home doubts these too, and also event triggers and volatile operators in C. |
| `CREATE OPERATOR ... FUNCTION = save` in the same transaction | A definition that names a writer counts as a call of it. |
| The protocol's FunctionCall | The site had not read it at all. It counts for the tables that home names. |
| `(7).save`, a name with Unicode escapes, and a user's `lower` inside a function in SQL | We found these while giving the four readers of texts one `TextSummary`. A call after a dot is now a use of its own in home's graph. |

A default argument and an aggregate's step function were tried too, and had held.

**Why no test saw it.** The two known forms had tests that were expected to fail, and nobody had asked what else shares their causes.
