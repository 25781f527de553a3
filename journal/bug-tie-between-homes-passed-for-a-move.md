# After a trial promotion, caches still came to use the trial server

**Found by** the tester of [the fix for trial promotions](bug-trial-promotion-moved-the-caches.md).

**How it showed.** The caches left both homes, as they should. Then one used the second with no adoption, though the first was well and in reach.

| After the trial | Writes confirmed at the trial server |
|---|---|
| The second home's node and the cache restarted. | 22, and a read lacked 9 earlier ones |
| Two of three caches lost the second home for some seconds. | 24 and 20, in two runs |

**Cause.** Leaving both homes was recorded as two moves, one at each home. Whoever learned only the first home's half took it for a move to the second. And a cache that used no home wrote nothing to its disk.

**Fix.** A tie is now a kind of `Precedence` of its own. It binds both homes, whether a cache hears of it from either or reads it from its disk, and only a later adoption ends it. A cache that uses no home saves what it knows too.

**Cost.** The `HOMES` file has a new phrase, `tied with`. Older files are read as before.

**Tests.** In `HomeChoiceTest`, `restartsAfterATrialPromotionMoveNoCache` and `aCacheThatCanTellOnlyTheFirstHomeOfATrialPromotionMovesNoOther` failed before. `aCacheThatMissedTheAdoptionAfterATrialStopsNoOther` guards against an old tie on a disk. Both of the tester's cases now confirm no write at the trial server.
