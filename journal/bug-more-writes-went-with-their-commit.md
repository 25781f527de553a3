# Several kinds of write still went to PostgreSQL with their commit

**Found by** a tester of [the first fix](bug-late-write-replaced-anothers.md), and by that fix's developer for `CALL` and `DO`.

**How it showed.** A proxy kept a write until its client had `08007` and another write to the row was confirmed. It then arrived, and replaced that.

| Write | Cause | Fix |
|---|---|---|
| SQL's `EXECUTE` | Home did not look at what the session had prepared, and took it for a read. | It adds that code, in both protocols. |
| Computed SQL | It counts as reaching every table, so any default of `statement_timestamp()` or deferred trigger forbade the block. | Only what the code names forbids it. |
| A query that starts with `(` or `VALUES` | Neither was among the first words that may be held. | They are. |
| A call by number | Only a Query was held. | It gets the same block. |
| `CALL` and `DO` | They may commit, which fails in a block. | They are held if no code that they reach has a `COMMIT` or a `ROLLBACK`, or cannot be read. Home first looks at the catalog, so it knows of any migration that came before the call. |

**Cost.** These take one or two more round trips between home and PostgreSQL, and `CALL` and `DO` a look besides. We did not measure it. Where computed SQL reaches `statement_timestamp()`, that is now a round trip later than `now()`, as it is in the extended protocol, and a deferred trigger that it reaches runs in home's `COMMIT`. A migration that gives a procedure its first `COMMIT` between that look and the call makes the call fail with `2D000`.

**Why a procedure that commits cannot be held.** Its write and its commit are one message, and PostgreSQL waits for nothing from home between them. In a block it fails with `2D000`. Once that message has left, home could stop it only by reaching PostgreSQL first, which a waking machine need not allow. It could keep others from its rows only by locking those beforehand, and cannot know which they are. A check inside the procedure would mean changing the user's code.

**What else is left.** A simple query with its own `COMMIT` or another command could be cut or rewritten. That was [done later](bug-query-with-its-own-commit.md) for a last `COMMIT`.

**Tests.** In `WritesInDoubtTest`, `aLessPlainQueryInDoubtReplacesNoOtherRolesWrite`, `anExecuteInAnExtendedQueryInDoubtReplacesNoOtherRolesWrite` and `aCallByNumberInDoubtReplacesNoOtherRolesWrite` failed before, and `aProcedureInDoubtThatCommitsReplacesNoOtherRolesWrite` is expected to fail. `HeldCommitsTest` checks that a call by number commits, and that a procedure which has just been given a `COMMIT` may run it. Its `aProcedureThatIsGivenACommitWhileItsCallerWaitsMayRunIt` and `computedSqlSeesTheTimeOfItsStatementAsThatOfItsTransaction` show the two costs, and are expected to fail.
