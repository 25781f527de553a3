# After a reset, `application_name` was empty until the transaction ended

**Found by** the developer of [the first fix](bug-reset-blanked-the-name.md), who left an expected failure.

**How it showed.** `RESET ALL; INSERT ...` had an audit trigger record an empty name. While mending it we found that a `RESET application_name` which the site had answered inside a transaction did the same, once it was handed over.

**Cause.** A shared connection logs in with no name, and PostgreSQL resets to that.

**Fix.** The gateway puts a `SET` of the login's name after each `RESET ALL`, `RESET application_name` and `SET application_name TO DEFAULT`, and hides its reply. It goes by the way that already takes tables out of the publication during a migration. It is a plain `SET` and no `DO`, which would take a snapshot and need PL/pgSQL.

**Cost.** One more statement after each reset, and one more search of each text of a session that has a name.

**Still open.** Nothing can be put inside a routine, or after a `set_config(..., NULL, ...)` within its statement. A `DO` and a pipelined `DISCARD ALL` are left alone too. Only a connection for each name mends those, which cost a server process for each statement when we tried it. It is [now done where a routine needs it](bug-name-blank-after-a-routine.md).

**Tests.** In `CarriedStateTest`, `aResetSessionHasItsLoginsNameForTheRestOfItsTransaction` compares the replies with PostgreSQL's in both protocols. It and `aSessionHasItsLoginsNameIfTheSiteAnsweredTheReset` failed before. `aSessionsNameIsEmptyAfterAResetInARoutine` is expected to fail.
