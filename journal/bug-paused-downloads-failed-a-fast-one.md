# Paused downloads made a fast client's requests fail

**Found by** a tester of forwarding.

**How it showed.** Beside 1,500 paused downloads through one cache, a fifth of another client's requests got 502.

**Cause.** Once a node held 128 MB of bodies, it ended whichever stream next got a piece while it had over 16 KB. A response that only waits for its token has that.

**Fix.** It ends the body whose socket has been still for longest, until the rest fit. Each sender knows only its own part, so windows alone cannot keep the bound.

**Cost.** In a full node a paused reader is still ended before its minute. More of the crowd now stays and keeps its room, so two fast clients got 40 whole responses in 45 s, where they had 155 among their failures. That is one run on a busy machine.

**Test.** `CrowdsTest.aFullCacheEndsTheDownloadThatHasBeenPausedForLongest`.

**What is left.** In two later runs on a very busy machine, 3 of 16 such responses took over 30 s, though none got an error. By reading, all forwarded bodies share one paced queue, and a body with the least window passes through it once for each 32 KB. `CrowdsTest.aShortResponseIsNotHeldUpByDownloadsThatStartAndPause` shows it on a simulated link of 1 MB a second, and is expected to fail. No fix has been tried.
