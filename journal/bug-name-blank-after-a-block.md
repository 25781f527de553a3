# After a reset in a `DO`, `application_name` was empty

**Found by** the developer of [the fix for routines](bug-name-blank-after-a-routine.md).

**How it showed.** In `DO $$BEGIN RESET ALL; ... END$$`, the rest of the block and of its transaction had an empty name.

**Cause.** A shared connection logs in with no name, and the `SET` that mends a client's own reset was not put into blocks.

**Fix.** It now goes after each plain reset in the dollar-quoted body of a PL/pgSQL block, as a migration's clearance does. So it runs only if that reset does.

**Cost.** Such a block's text differs in `pg_stat_activity`.

**Still open.**

| Reset | Why |
|---|---|
| In computed SQL, by `set_config`, in a `BEGIN ATOMIC` body or in a routine that is newer than the login | Nothing can be put between the reset and the next use. Afterwards an empty name looks the same as one that the client set. |
| In a body in single quotes, or with a `$` in the name | The `SET` would need quoting for each form of string. |
| A pipelined `DISCARD ALL` | A statement of ours after it would start a transaction, in which the client's next `VACUUM` or `DISCARD ALL` is refused. |

Only a connection for each name mends them all, and [that attempt](bug-reset-blanked-the-name.md) cost a server process for each statement.

**Tests.** `ResetNameTest.aBlockHasThatNameAfterItsOwnReset`. `CarriedStateTest.aSessionsNameIsEmptyAfterAResetInARoutine` has single quotes, and is expected to fail.
