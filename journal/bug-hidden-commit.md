# A commit that the site could not see got `08006`

Testers of sessions and of faults each found it. With `standard_conforming_strings` off, `INSERT ... 'O\'Brien'; COMMIT` lost its connection after the commit, and was
told that nothing had committed. An empty `BEGIN ATOMIC END` hid a later `COMMIT` in the same way.

**Cause.** The site read the rest of the text as part of a string, or of the routine.

**Fix.** A text counts as one that may commit, and so do those behind it until all is answered, if it has a semicolon and either `\'` or something that the lexer cannot
read, or if it defines a routine or a rule with statements inside. The site cannot go by the setting, which an earlier group may just have changed. So does an
`Execute` of a portal that the site does not know.

**Cost.** Such a text gets `08007` even where it had no commit.

**Tests.** `OutcomesTest.aCommitThatABackslashHidesMayHaveHappened` and `aCommitBehindAnEmptyRoutineMayHaveHappened`.
