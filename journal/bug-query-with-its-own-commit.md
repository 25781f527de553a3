# A simple query with its own `COMMIT` started late

**Found by** the developer of [the hold on commits](bug-late-write-replaced-anothers.md), who left it as an expected failure.

**How it showed.** A proxy kept `BEGIN; UPDATE ...; COMMIT` until its client had `08007` and another role's write to the row was confirmed. It then arrived, and replaced that.

**Cause.** The write and its commit were one message.

**Fix.** Home cuts the query before its last statement, if that is a plain `COMMIT` or `END` and the others change or read rows within a block. The query may begin that block, or find it open. The `COMMIT` follows once PostgreSQL has answered the rest. After an error a Sync goes instead, which leaves the block failed, as PostgreSQL does, and starts its idle clock again.

**Cost.** One more round trip between home and PostgreSQL, with the rows locked. We did not measure it. `current_query()` and `pg_stat_activity` show the two parts apart, and `log_duration` has a line for each.

**What is left.** These were not tried, and still go in one message, as do the kinds that no block can hold.

| Query | Why |
|---|---|
| It goes on after a `COMMIT` | PostgreSQL parses all of it first, so a later syntax error must keep the first part from committing. |
| It has a `COMMIT` with no `BEGIN` | Its first part would commit by itself, and a block of ours would hide PostgreSQL's warning. |
| It has another command, such as `SET LOCAL`, or a comment or `AND CHAIN` after its `COMMIT` | The cut was kept narrow. `END` can close a routine's body, for example. |

**Tests.** `WritesInDoubtTest.aQueryInDoubtThatEndsWithItsOwnCommitReplacesNoOtherRolesWrite` failed before. `OwnCommitsTest` compares 18 scripts with PostgreSQL's own answers, and checks a cancel. The tests that need a write which cannot be held now send `UPDATE ...; COMMIT`, and `norDoesOneThatNoBlockCanHold` is still expected to fail.
