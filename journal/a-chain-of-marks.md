# A chain of marks: no cache mixes the two logs of a resumed home

## The problem

A home that is resumed from a snapshot of its memory gives a second log in the same epoch. [Marks](marks-of-batches.md) let home find that out at a cache's next probe. Until then the cache went on under its last proof, and for up to 2 s
applied the new log on top of the old one, so it could give a result that neither log ever had. `LogDeliveryTest.untilThenACacheAddsNothingOfTheNewLogToTheOld` showed it.

## The options

The first had been built and taken out. The next three were only reasoned about, and the fourth was written and dropped before it ran.

| Option | Why not |
|---|---|
| Serve nothing after a pause of 100 ms until home has vouched for the last mark | It failed ten tests, since every relay that dies leaves such a pause. |
| Go on serving after a pause, but take nothing in | Each hiccup would stall the log for a round trip more. And a cache that holds the old log would have to refuse its neighbours too, which stops the site again. |
| Hold rows and results until the log has confirmed their mark | A stalled log would then stop forwarded reads, which are what a site falls back on. |
| Check only the sender's newest mark, which every message already has | It needs no new bytes. But rows can be older than that mark, and the other log can pass their timestamp before it meets the mark. |
| **Each piece, result and row names the batch that it rests on, and the cache refuses what clashes** | Chosen. |

## The design

A **link** says that a batch runs from one timestamp to another, and gives the log's running checksum at its end. After two logs have parted, any two of their links that share a timestamp clash: they end at the same place with
different checksums, or one ends inside the other.

A piece of the log comes with the links of its batches, and of the one before. So it overlaps the piece that it continues, however the frames have been joined or cut. Rows and results come with the link of their timestamp. A cache keeps
the last 4,096 links that it has taken in, and takes in nothing that clashes with one. The order does not matter. If rows of the old log are ahead of the cache's log, they stay, and the new log's piece that would cover them is refused.

Nothing waits, and no pause has to be guessed. A result that clashes counts as another history's, as after a restore, so it goes to its client and is not kept. The cache cannot tell which log is home's, so it puts the link that it holds in its
next probes. If home lacks that, it does what it did before: a mirror has all caches drop everything, and the built-in database stops.

Home keeps its links in memory only, in the place of the set of recent marks that it had. Nothing that is stored has changed.

## The cost

By the encoding, a link takes about 11 bytes in a piece and 19 with a result, and a live piece has two or a few more. We have not timed it. A false clash would stop a cache's log, so we had each one print a line, and the tests of the feed, the cache and the simulator
gave none outside those that resume home.

## What is left

- A cache can still show the old log alone for 2 s, or a forwarded read the new one. [Nothing can detect that](whose-fault-it-is.md#what-nothing-can-detect).
- What is older than 4,096 batches has no links. A cache that far behind serves nothing of it without a new proof, for which home checks its marks.
- The simulator resumes home by starting it twice, and hides the caches until their proofs have run out. Its `--resumed` seeds do make the chain clash, but only `LogDeliveryTest` and `BranchTest` show that under a young proof.
