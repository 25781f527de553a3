# One long statement within the limit killed a cache

**Found by** a tester who strained the limits. The second form was found by reading.

**How it showed.** With `--memory 256m`, connections may hold 179 MiB. An `INSERT` of 160 MiB with one `€` in it committed, and the cache exited with `OutOfMemoryError`. In ASCII it lived.
A text of millions of short words did the same at 10 MB, if anything in it had the cache look at all its words.

**Cause.** The limit counts the bytes that came. The whole text was then decoded, at two bytes a character and through two more copies, only to show its first 64 KB in `tidemark.queries`. And a lexeme is up to a hundred bytes of objects.

**Fix.** No text over the lexer's 16 MiB is decoded whole. The lexemes of a text over 256 KB are kept as places in it, at 8 bytes each. A message is still held twice, so for each 32 MiB of it that arrives the node checks that
its heap has room for the second copy, and otherwise ends the session with `53200`. Counting every message twice would have been simpler, but would have halved the longest statement that works today.

**Cost.** Before it refuses, that check waits for a collection, and so do the other sessions of its event loop.

**Tests.** `CrampedNodesTest.aLongTextBeyondLatin1IsPassedThrough` and `aTextOfMillionsOfWordsIsPassedThrough`.
