# A setting was lost in silence if the code that made it showed no sign

**Found by** the readers of [an earlier fix](bug-hidden-setting-lost-in-silence.md). A trigger ran a `SET` that it found in a row, or a function ran what it was given and also spelled a plain command. Once the session had changed connections, it read null.

**Cause.** That fix ended a session only if its code showed signs of keeping state. Any stricter rule had ended the sessions of ordinary applications, because an `EXECUTE` may also read a setting, and so one audit trigger both kept and read.

**Fix.** There are now two degrees (`Hidden.Risk`). All unread code makes state *possible*, and code with signs makes it *likely*.

| After a change of connections | Possible | Likely |
|---|---|---|
| A client reads by name a setting that was not read back | ends the session | ends it |
| Any code may read a setting of a computed name | runs | ends it |

By itself, the first row would end a session each time that it read a setting which nobody had set. So home remembers the last 64 such names of each role, and reads them back after unread code. A session carries the names that were checked for it.
A name thus ends only the sessions that had changed connections before any client first asked for it, and after that its value is carried.

A variable that is the routine's argument, or is given that as it is, now counts as a sign, whatever else the source spells.

**Cost.** Those sessions end though they have most likely lost nothing, and again after each restart of home. `RESET ALL` is passed through for a session that has run any unread code. The notes that open and settle a stream have changed.

The first row has since been [narrowed](bug-audit-trigger-ended-sessions.md).

**What is left.** The setting is still lost if its name is computed both where it is set and where it is read, and the code that set it shows no sign. So is an extension's or an interpreter's state without a sign. Ending those sessions too is the rule that was
tried first, and ended 30 of 30 sessions of an application with an audit trigger. `CarriedStateTest.norIsOneThatIsReadByAComputedNameToo` is expected to fail.

**Tests.** `CarriedStateTest.aSettingThatATriggerFoundInARowIsNotLostInSilence`, and two more rows of `CatalogGraphTest.onlyCodeThatMayRunAnyCommandIsTakenToKeepState`, one of which an earlier change had deleted.
