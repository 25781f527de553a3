# Common ways to write a config file silently meant something else

**Found by** a tester of the operator's tools.

**How it showed.** `exclude = logs, cards # card numbers` mirrored `cards`, and so copied it to the caches' disks. So did
`exclude = "logs,cards"`, and a second `exclude` line undid the first. An empty `include =` mirrored nothing. `status` said that
nothing was wrong. The same tester saw `restore` refuse a new file system, for its `lost+found`.

**Cause.** The file is read as Java properties, which have no quotes and no comment after a value, and in which the last line
of a key counts. A pattern that matches no table is no error, since the table may come later.

**Fix.** A comment after a value, a key that is set twice and a table in quotes are each an error that names the cause. A blank
table is none. Taking the comment or the quotes off would load more files, but a path may have ` #` in it, and a cache's
`"Orders"` [seemed](bug-paths-and-tables-taken-as-written.md) to mean something. `restore` ignores `lost+found`.

**Cost.** A node whose file has such a line no longer starts until it is mended. A table with a quote in its name has to be
matched with `*`.

**Tests.** `NodeSettingsTest.aFileThatWouldMeanSomethingElseIsAnError` and `anEmptyListOfTablesIsNone`, and
`BackupTest.aNewFileSystemIsEmptyEnoughForARestore`. All failed before.
