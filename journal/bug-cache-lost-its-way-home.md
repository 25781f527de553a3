# A cache went on trusting a forgotten home node, and heard of no new one

**How it showed.** Three home nodes were replaced in turn, as the manual says, under caches whose `db` gave addresses with no names. After the last `status --forget`, both caches still listed that node, and neither listed its successor.
No statement failed, since two listed nodes still ran. But the forgotten node's key still passed as a home node's.

**The cause.** A cache trusts the names that [a chain of settings](finding-home-nodes.md) leads to, and such a cache's chain begins at whichever node answered first. Forgetting that node left no beginning. The list may not become empty, so it stayed as it was.
Forgetting a node in the middle of a chain dropped the living ones behind it instead.

**The fix.** The node that brings such news counts as found, if nothing else leads to it any more. A new search would not have done, since the address may be the forgotten node's. Letting all whom that node had named inherit its place would have kept its accomplices.
Home nodes do not do this, as their own settings say who belongs.

**Tests.** The two `aCacheOutlasts...` of `HomeNodesTest` failed before.
