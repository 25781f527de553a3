# A trial promotion of the second home's standby moved the caches

**Found by** the list of known bugs: the manual warned of it.

**How it showed.** The standby was promoted while the first home was well. Every cache left the first for good, and the commits that the standby lacked were lost.

**Cause.** A later timeline was enough to move. [An earlier attempt](what-no-node-can-tell.md) kept the caches with a first home that was still running, and so lost writes after a failed fence, which looks the same.

**Fix.** Since the two cases look the same, a cache serves neither. Once it sees the promotion it holds all traffic to both homes.

| What it finds | What it does |
|---|---|
| The first home has not reached its primary for 2 s | It moves. After a fence that time has mostly passed already. |
| The second is adopted, or says that a cache has used it | It moves. |
| The first primary is still running 5 s later | It leaves both homes, and tells them so. A home that has been left counts again only after an adoption, so the operator's `postgres adopt` decides. |

A home's answer now says whether it reaches its primary at this moment, and whether it has been used.

**Cost.** A trial stops the caches until the first primary is adopted. After that, a real move needs its adoption too. So does a move whose fence has failed, or comes over 5 s late. The manual's steps already end with that command.

**What went wrong.** In one of 60 seeds of `simulate --lost-region`, all caches lost their disks and restarted just after the move, before their next question had told the second home that it was in use. They then used neither. A cache now says so as it moves.

**What is left.** A trial still moves the caches if one of them cannot reach the first primary for 2 s at that time. That is just what the loss of the region looks like. Moving only on an adoption would close it, but the manual promises a move on the promotion alone.

**Tests.** In `HomeChoiceTest`, `aTrialPromotionOfTheSecondHomeMovesNoCache` and `afterAFailedFenceItUsesNeitherUntilTheSecondIsAdopted` failed before. The first was an expected failure that asked for the first home to be used, which would lose writes after a failed fence.
`aTrialPromotionWhileTheFirstHomeIsOutOfReachMovesNoCache` is expected to fail. On real processes we ran a trial, a failed fence and a fence of PostgreSQL alone once each, and no confirmed write was lost.

**Later.** Caches now [move only on an adoption](the-record-of-servers.md#two-homes).
