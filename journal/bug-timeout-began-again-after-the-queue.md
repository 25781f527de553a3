# `statement_timeout` began again when a write left the queue

**Found by** a tester of the path of a write.

**How it showed.** Under a timeout of 2 s, a write that waited 1.6 s for a connection got `57014` after 3.6 s.

**Cause.** The pool kept the deadline only for its queue, and PostgreSQL then had the whole timeout.

**Fix.** After a wait of over 250 ms, the write runs under what is left, set for its transaction, and the session's own value is back before the next statement. That is how [a hurried write](lock-waits.md) gets its `lock_timeout`, and it has the same conditions: nothing in the statement may be able to read the setting. At least 250 ms are left, since our own statements run under it too.

**Not chosen.** A cancel at the deadline would serve every statement. But PostgreSQL stops its own clock before it commits, and a cancel there ends the wait for a synchronous standby. It also holds back a batch's replies, so home cannot tell which statement it would hit.

A batch of the extended protocol gets the session's own value back after its first Execute (`QueuedBatchesTest`).

**Still open.** Reads, simple queries of several statements, batches with a `BEGIN`, long statements, other databases and statements that could see the setting keep the whole timeout.

**Tests.** In `CarriedStateTest`, `aWritesTimeoutCountsItsWaitForTheConnection` failed before, `theStatementAfterAQueuedWriteHasTheWholeTimeout` guards the fix, and `theTimeoutOfABatchsFirstWriteCountsItsWaitForTheConnection` is expected to fail.
