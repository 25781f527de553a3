# The built-in database started writes that their sites had given up

**Found by** the developer who fixed [the same mistake in the gateway](bug-late-write-after-a-pause.md), by reading. One short run of the fault check on real processes did not show it.

**How it showed.** In a test of the store, a write that arrived 4.1 s after it was issued replaced its client's next one.

**Cause.** A site gives a write up after 4 s, and the leader started any that was under 10 s old. A slow link or a pause can hold one for the time between.

**Fix.** The leader starts a write only within 4 s of when its wait began, by home's own time. It still gives the recorded outcome of an older one.

**Cost.** A site's reckoning of home's time trails by about one crossing of the link, so a write that reaches the leader in the last moments of its 4 s now gets `08007`.

**What is left.** The session stays open after `08007` here. A write that the leader had already started runs until it is found to be unwanted, and can commit meanwhile.

**Test.** `TransactionsTest.aWriteThatArrivesAfterItsSiteHasGivenItUpDoesNotUndoTheNext` failed before.
