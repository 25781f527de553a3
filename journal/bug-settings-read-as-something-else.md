# A node read some settings as something else, with no word

**Found by** a tester of the operator's tools. The byte order mark was found as we wrote the test.

**How it showed.** `$$` in PostgreSQL's password became `$`. A cache's `exclude = logs, cards` held `cards` all the same, on an unencrypted disk, as did `public.cards`. `insecure` in the file and as a flag together turned it off. A file that
began with a byte order mark was refused for a setting whose name looked right.

**Cause.** Values from the environment and the file reach picocli as defaults. It expands variables in a default, and sets a switch to the opposite of its default. A cache's lists were split at commas and compared exactly.

**Fix.** A default's dollar signs are doubled, the URL of `dev` and `postgres` is no longer a default, and the switch has a value of its own. A cache's table names lose their blanks and `public.`, and the file its mark.

**Cost.** A setting that used `${...}` to expand a variable, which no document offered, is now taken as written.

**Tests.** `NodeSettingsTest.dollarSignsInASettingStayAsTheyAre`, `aSwitchThatIsGivenTwiceStaysOn` and `aFileFromWindowsListsTablesAsPeopleWriteThem`, which each failed before the fix.
