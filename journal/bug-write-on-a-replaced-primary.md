# A write was confirmed by a primary that had just been replaced

**Found by** reasoning in [the journal](what-a-reply-waits-for.md#an-old-primary), where we had accepted it.

**How it showed.** An asynchronous standby was promoted while the old primary lived. Until home's next look at that standby, some 20 ms and a round trip later, a write went to the old primary and was confirmed. The new one never had it.

**Cause.** Only a read's rows waited for each standby to say that it had not taken over. We had argued that such a write is lost anyway. But then its client should not be told that it is saved.

**Fix.** Whatever tells of a commit, and a write's rows, wait for the same word. If a standby has taken over, the client gets `08007`.

**What is left.** An asynchronous standby that is promoted *after* the confirmation may lack the write, as it would without Tidemark. And a successor that home cannot reach cannot be told from a standby that has died.
Refusing writes then would turn each loss of a standby into an outage, which is just what a synchronous standby offers to those who want it.

**Cost.** If the URL lists standbys, each write waits one or two round trips to the furthest, and a second or two once when one falls silent.

**Test.** `FailoverTest.aWriteJustAfterAPromotionIsNotConfirmedByTheOldPrimary`, whose standby is 100 ms away. It failed before.
