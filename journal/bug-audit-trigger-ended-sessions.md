# An ordinary audit trigger got sessions ended

**Found by** a tester of sessions. [An earlier fix](bug-unread-code-without-signs.md) had caused it.

**How it showed.** Eighty sessions on a pool of 50 inserted into a table whose trigger runs a computed `SELECT`. Each then read a custom setting that nobody had set, and all were ended with `57P01`.

**Cause.** After any unread code and a change of connections, a session was ended for reading a name that had not been read back.

**Fix.** That now takes code with a sign of keeping state, such as a command that is computed whole. In a trigger, a default or a view such a sign is the degree `Hidden.Risk.INDIRECT`. Names that clients have asked for are still read back after all unread code.

**Cost.** Code without a sign, such as a computed `SELECT` that is handed a `set_config` in a row, can again lose a setting in silence, until a client of its role has asked for that name. The degrees in the notes have changed.

**What is left.** A trigger that runs a wholly computed command still ends such sessions, even after their `RESET ALL`.

**Test.** `CarriedStateTest.anAuditTriggerEndsNoSessionThatReadsASettingForTheFirstTime`.
