# In the built-in database, `now()` was old just after a freeze

**Found by** the author of [the last fix of `now()`](bug-now-behind-home.md), in a model. Reading then showed that home nodes had it too.

**How it showed.** We stopped a real node, took the pause off its elapsed-time clocks with a preloaded library, and sent it statements before it went on.
After 5 s, `now()` was 4.85 s before the statement was sent at a cache 250 ms away, and 4.98 s at a home node. An `INSERT` stored that.

**Cause.** A node counts on from home's time by its elapsed-time clock, which a hypervisor can stop.

**Fix.** The wall clock's jump shows that there may have been a freeze, but it may also have been set, so neither clock can be believed. After a jump of over 20 ms the node's time is in doubt until home has answered
a probe that was sent later. Meanwhile a write or a volatile query that would fix its transaction's time waits. `BEGIN` does not wait, and leaves that to the first of those. Probes from before the jump no longer count.
In the same run, `now()` was then never before the sending, and the far cache's statements took 0.29 s longer.

| option | why not |
|---|---|
| Refuse statements while the time is in doubt | Each step of a clock by NTP would fail writes. |
| Let every query wait | We did at first. A tester of the sites showed that after a step of 30 ms a cached read then took 0.3 s, and failed while home was silent. A plain read now waits only if it goes home with a write. |
| Ask for a strong catalog, for which sessions can already wait | It brings no time, and every session would fetch a whole catalog. |

**Cost.** After a jump, writes and volatile queries wait a round trip. At a node that is cut off as well, `SELECT now()` fails then.

**What has no fix.** If both clocks stood still, the node is [exactly as it was before the freeze](paused-clocks.md#what-cannot-be-had), so its first `now()` is the same as without one.
Nor can home tell such a write from one that was slow on its way. It refuses both once they are 10 s old.

**Tests.** `NowTest`, in which three tests replace the expected failure, since the node's time alone no longer makes the promise. `TransactionTest.aWriteAfterAFreezeWaitsForHomesTime` and `withoutThatTimeNothingThatNeedsItRuns` fail without the wait.
