# A committed statement got the refusal of the one behind it

Testers of sessions and of faults each found it. A pipeline's first group committed, and its replies waited at home, for a position of the log or for a
standby's word. The second group was refused with `53000`, or cancelled. Both got that error, which means "not applied".

**Cause.** Home drops held replies 300 ms after its last word. The refusal named no group, so the site gave it to all that were unanswered. A refused login had
the same fault.

**Fix.** A refusal says how many groups had run before it. If the site has not had all their answers, it treats the refusal as a lost connection. One class,
`Outcomes`, now decides what an unanswered group is told, for a loss, a refusal, a fatal error of PostgreSQL's and the end of the node. Besides, the token
that ends a transaction now frees whatever of it is held, so fewer replies are dropped at all.

**Cost.** In that case the refused group gets `08007` too. The protocol between nodes has changed.

**Test.** `FailoverTokensTest.aCommitIsNotGivenTheRefusalOfTheGroupBehindIt`.
