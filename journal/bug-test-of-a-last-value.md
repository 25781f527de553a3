# A test of `lastval()` failed by chance

**Found by** a developer who ran `SameAnswersTest` on a busy machine. It failed in two of three runs before that developer's changes.

**How it showed.** `aSessionThatAsksForItsLastValueGetsItsOwn` got `55000` at its first `lastval()`.

**Cause.** A trace of the loans showed that the previous test's session had left a private connection, which filled half of the pool. The test's first statement was meant to earn a reservation, but one that also advances a sequence earns none. So a stranger took the only other connection. The test logs in with a password in clear, for which the manual says that `lastval()` does not outlast that.

**Fix.** The test first asks for a value in a statement of its own. All of its steps and comparisons remain.
