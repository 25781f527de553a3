# Texts and plans filled a cache's heap, outside its budgets

**Found by** the caches' engineer, who read what each connection and each event loop holds, and then compared a real cache's live heap with its accounts.

**How it showed.** 64 clients sent 22,000 queries of 3 KB, each with another list of 800 ids, to a cache with 16 loops, no rows to speak of, and a heap of 896 MB. 719 MB were then live, and stayed so.
Its connections were said to hold nothing. We stopped before it died.

**Cause.** Three things were bounded by a number, or for one loop, while the heap follows from `memory` alone.

- Each loop kept 4,096 texts with their parsed literals, here 20 KB each. That is 2.6 GB on 32 cores, where the default heap has 2.
- Each loop kept up to a 48th of the heap in verdicts with their plans, and as much again in plans of the session's own queries.
- A prepared statement was charged 2 bytes a character, and kept its plan alive, which is weighed at 64.

**Fix.** All loops' texts share a sixteenth of the heap, and their verdicts an eighth. One cache has the plans of the session's own queries. A statement refers to its verdict through a handle, which
the loop clears when it lets the verdict go, as the built-in database already did. After 23,000 such queries, 374 MB were live in a cache that held 171 MB of rows.

Charging each statement for its plan would have been simpler. But thousands of connections share one plan as a rule, and they would have been closed for memory that they do not hold.

A read that waits used to know its verdict by identity. With a smaller cache it would have been asked for again at each wake-up, so copies of one verdict are now equal.

**Cost.** With the default memory on 32 cores, a loop keeps about 500 verdicts on queries of 200 characters, where it kept 2,800. Beyond that a prepared call leaves the fast path, and
looks its plan up in the node's shared cache. With up to 6 cores nothing changes. These figures are computed, not measured.

**Test.** `SlowPlansTest.longTextsThatNeverComeAgainAreNotAllKept` and `preparedStatementsKeepNoPlansBeyondTheBudget`.
