# A cache with no disk chose the abandoned home

**Found by** the developer of [the second home](a-second-home.md), who listed it as a limit. It had no test.

**How it showed.** The caches had moved to the second home. Later the first came back, though it should have been fenced, while the second was out of reach. A cache that started with no disk waited 3 s, and then used the first. Writes confirmed there were lost.

**Cause.** A home that has been left cannot know it, yet its own word was enough for a cache that knew nothing.

**Fix.** Such a cache now uses the first home only once the second has answered, or the first says that other caches are using it at this moment. Those would have told it of a move.

**Cost.** If the second home is down, no cache is running and none has its disk, the caches wait. Their log says so, and to start without `second-home` if that has not taken over.

**Test.** `HomeChoiceTest.aCacheThatKnowsNothingDoesNotGoBackToAnAbandonedHome` failed before.

[Two cases remain](what-no-node-can-tell.md) that look just like an ordinary outage.
