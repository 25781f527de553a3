# Lost commits that no node can tell from an ordinary day

Each row has two histories. In the first, confirming a write loses it, or an earlier one is already lost. In the second, the manual promises service. A node gets the same bytes from its disk and from everything within its reach in both, so whatever it does is wrong in one of them.
That is why each is an assumption in the manual, which the operator has to keep.

| The history that loses a write | The one that looks the same | Test |
|---|---|---|
| A standby that is unlisted, or out of reach, is promoted while the primary runs. | That standby is merely down. The primary sees its stream end in both. | `FormerPrimaryTest.aFormerPrimaryIsStillUsedIfItsSuccessorWasNeverInReach` |
| The primary's address moves to a promoted standby, just after home has last dialled it. | It has not moved. Dialling before each reply would cost a login for each write, and still leave the time between the two. | `FormerPrimaryTest.isNotUsedForAMomentAfterItsAddressHasMoved` |
| Both replicas of the built-in database that had a commit get their earlier folders back, and no other node saw it. | They were stopped when those folders were copied. No byte anywhere shows the commit. | `ClusterIdentityTest.aCommitThatNoOtherNodeSawIsLostIfBothOfItsDisksAreSetBack` |
| A running cache reaches only the unfenced first home through a move to the second, and no other cache has told that. | The second home is merely down. | `HomeChoiceTest.aCacheThatCannotReachTheSecondHomeStaysWithAnUnfencedFirst` |
| A cache that has missed a move back reaches only the unfenced second home. | The first region is lost. | `HomeChoiceTest.aCacheThatMissedTheMoveBackUsesAnUnfencedSecondHome` |
| A second home's standby is promoted as a trial, while the first home is out of reach. | The first region is lost, and the manual promises the move. | `HomeChoiceTest.aTrialPromotionWhileTheFirstHomeIsOutOfReachMovesNoCache` |
| A primary is adopted, and then a standby that has not replayed that is promoted, with no home node watching in between. | The standby is promoted first, and the adoption is made to set it aside. Both leave a later timeline with an earlier adoption, and a timeline's history has no times. | `PrimaryChoiceTest.norNeedOneThatNoNodeSawBetweenTheAdoptionAndItsPromotion` |

The first and the fourth could be closed by refusing all writes whenever a listed standby or the second home is down. A standby would then lower availability instead of raising it, and an unlisted one would still get through.
Those who want that trade have it already: with `synchronous_standby_names`, a primary that has lost its standby confirms nothing.

For the trial promotion, we let caches stay with a first home that had shown a primary within 2 s, unless the second was adopted or in use. The trial's test then passed, but three others on simulated nodes failed, so we took that back.
After a failed fence, caches stayed with the former primary. After a real move, a cache with no disk went back to it. And a trial still moved the caches if the first home paused for 4 s.
[Using neither home](bug-trial-promotion-moved-the-caches.md) worked, and [a cache that was down](bug-cache-down-through-a-move.md) now waits.

`postgres adopt`, an asynchronous failover and `rebuild` are orders to go on without commits that are out of reach. Nothing that is left has them.

Three neighbours of these could be told after all, and were fixed: [a standby without the adoption](bug-standby-without-the-adoption.md), [a copy from before the first seat](bug-copy-from-before-the-first-seat.md) and [a cache with no disk](bug-new-cache-chose-the-abandoned-home.md).

**Later.** The last two rows are closed by [the record of servers](the-record-of-servers.md): where two histories look alike, neither server is used until an adoption.
