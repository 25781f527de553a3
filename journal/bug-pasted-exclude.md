# A pasted `exclude` line mirrored the table that it named

**Found by** a tester of the operator's tools.

**How it showed.** With `exclude = [logs, cards]`, or with a no-break space after the comma, sites served `cards`, and nothing warned.

**Cause.** The check listed the marks that it refused, and any other became part of a name.

**Fix.** It lists what it allows: letters, digits and `_$.*-`.

**Cost.** A name with any other character needs a `*` in its place. A name that is merely misspelt still matches nothing, since it may be that of a table yet to come.

**Test.** `NodeSettingsTest.aFileThatWouldMeanSomethingElseIsAnError`.
