# A stray backslash in a configuration file could print a password

**Found by** a tester of the operator's tools, in passing.

**Cause.** In a properties file, a `\` at the end of a line joins the next line to it. If that was the line of `postgres`, its URL became part of another setting, whose error quoted the whole value.

**Fix.** A value that has a PostgreSQL URL anywhere but at its start is refused, with an error that names the backslash and quotes nothing. It costs nothing.

**Test.** A row of `NodeSettingsTest.aFileThatWouldMeanSomethingElseIsAnError`.
