# After a reset in a routine, `application_name` was empty

**Found by** the developer of [the fix for a client's own reset](bug-name-blank-until-the-commit.md).

**How it showed.** A function ran `RESET application_name` and an insert, whose default stored an empty name.

**Cause.** A reset returns to the name with which the connection logged in, and a shared one has none.

**Fix.** Home looks for such a reset in each routine's source, and says so in the login's profile. In that database, a session's name is part of its login, as it already was beside a login trigger.

**Cost.** There, sessions share connections only with those of the same name. With more names than connections, [each statement can take a new server process](bug-reset-blanked-the-name.md). Other databases pay nothing.

**Still open** for a reset that nothing foretells at the login: one in a `DO`, in computed SQL, in the client's own `set_config` or pipelined `DISCARD ALL`, in a `BEGIN ATOMIC` body, or in a routine that is newer than the login's profile. A transaction cannot change its connection, and no command changes what a reset returns to. So the only mend is a connection for each name in every database, which is the attempt that was taken back.

**Tests.** `ResetNameTest` failed before. `CatalogGraphTest` has the spellings. `CarriedStateTest.aSessionsNameIsEmptyAfterAResetInARoutine` uses a `DO`, and is expected to fail.
