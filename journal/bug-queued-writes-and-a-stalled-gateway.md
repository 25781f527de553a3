# A short stall of a gateway failed the writes in its queue

**Found by** the developer who mended [the same for a stalled cache](bug-queued-writes-and-a-stalled-cache.md).

**How it showed.** Forty transactions queued for four connections. The home node was paused for 1.5 s, and 20 of them got `08006`.

**Cause.** Between 4 and 5.2 s after a statement was sent, 1.2 s of silence ended its stream. That held even if home had said that it stood in a moving queue, and even if 0.6 s were left for home to answer in.

**Fix.** Each answer to a ping lists the writes that have waited a second in a moving queue. Silence alone does not end those. They end at 4.6 s if home has not answered since 3.5 s, and otherwise with their link, after 4 s of silence.

**What we tried first.** Such a write ended only with its link, and so outlasted a stall of 2.5 s at any moment. But a home that failed at 3 s was then reported at 7 s, and a simulated run with two clusters broke the promise of an answer in time. We took that back.

**Cost.** If home dies just after 3.5 s, a queued write gets its error up to 2.8 s later than before, which is within 5 s of the failure. The answer to a ping has a new list.

**Tests.** `TunnelTest.aStreamInAMovingQueueOutlastsAShortStallOfHomes` failed before. A stall that covers all of 3.5 to 4.6 s looks like a death until the error is due, so `aQueuedStreamOutlastsAStallThatCoversTheLastSecondBeforeItsErrorIsDue` is expected to fail. The pause of the first run, from 3.2 to 4.7 s, is such a one, and still fails 20 of the 40.
