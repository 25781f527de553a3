# A function wrote a stale value back while the mirror started again

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** After a stale read and the loss of the slot, `SELECT put(id, stale + 1)` undid a commit, 8 times of 8.

**Cause.** The quick test for a plain read asked the catalog whether the function writes, and an empty catalog knows no function.

**Fix.** With an empty catalog, only the functions that are known to read pass that test.

**Cost.** In that time, any other call counts as a write that the site cannot read.

A function that was too new for the site's catalog [passed in the same way](bug-call-of-a-new-function.md).

**Test.** `ActsTest.soItsCallIsNotTakenForAPlainRead`.
