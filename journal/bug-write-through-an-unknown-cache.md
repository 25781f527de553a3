# A read missed a write through a cache that its site did not know

**Found by** the developer of [the leases](leases-between-neighbours.md), by reasoning. It was shown in a model, and not on real processes.

**How it showed.** A cache that was starting, or that its site had just dropped, confirmed a write. Its notice was lost, late or never sent, and the others asked it for no lease. For up to 2 s they read from before the write.

**Cause.** The writer gave up after 10 ms whether or not the readers knew of it.

**Fix.** A cache may give up only while it has *standing*: it has had proofs from home without a break for 2 s. A proof shows that a relay or home had it on a list, and the others get those lists with their own proofs.

- Standing outlasts the last proof by up to 2 s, so the others go on counting a dropped cache for that long. One that stops says farewell, and costs one proof as before.
- Without standing, a cache repeats its notice until all that it has known since its last standing have answered, or until 2 s have passed. Forwarded responses are held likewise.
- For 3 s after it starts or wakes, it also waits for its first proof, since its list may be empty or old.
- It waits for whoever holds its lease, even one that it has just dropped. The new test found that gap, of up to 10 ms.

| Other way | Against it |
|---|---|
| Each pair of caches promises to ask for some time | In a split site the promises lapse, and every write is held for 2 s. |
| Always wait for the relay's answer | A pause of the relay holds all the site's writes. |
| Hold every write for 2 s until a first proof | A cache that restarts while the mirror is away would be useless for writes. It would close what is left. |

None of these was built.

**Cost,** worked out and not measured. After a cache dies, its site's reads wait for a round trip to home for 2 s, where they did so once. A write can wait up to 2 s at a cache that has just started or woken, or that has lost both its proofs and a neighbour.

**What is left.** A cache that reaches a gateway, but has had no proof for 3 s since it started or woke, told only the caches that it knew. [Home's roll](bug-writes-waited-for-a-dead-neighbour.md) has since closed most of that.

**Tests.** `SharedTokensTest.aWriteThroughANodeThatItsSiteHasDroppedIsSeen` was an expected failure. It now drops a writer that was known, at seven times before the write. Others there have a newcomer, a pause, a forwarded write and a split site.
