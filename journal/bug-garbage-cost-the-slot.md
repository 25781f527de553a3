# Garbage passed for a full heap, and cost the slot

**Found by** CI, where `LargeCommitsTest` saw home make a new slot. It had passed on quieter cores.

**How it showed.** Every table leaves the sites and is compared again, though home has memory to spare. No data is lost. CI kept no log of the node, so we found the cause in the collector's log of other runs.

**Cause.** [The reserve](memory-of-a-seal.md#slack) rested on two beliefs about the collector, and ZGC keeps neither.

- We took a lost reserve for a heap that had run out. ZGC also frees it when it has merely fallen behind.
- We took the heap in use after `System.gc()` for what is live. ZGC keeps all that is allocated while it collects, and a copy of long rows allocates hundreds of MB a second.
  On two cores, one collection went from 194 MB to 400 MB of 512, and the next back to 192. The slot went at 384.

The first belief had a second effect: a seal of one short row gave its table up if the reserve went at that moment.

**Fix.** What all threads allocated during the collection is subtracted, and three collections in a row must find the heap full, since the first may still see the work that is being given up. Only a seal of over a 32nd of the heap heeds the reserve.

| Other option | Why not |
|---|---|
| A higher threshold | Collections ended at up to 99% with nothing wrong. |
| Collect again, without subtracting | A starved collector ended ten in a row above 70%. |
| Never drop the slot for memory | A wrong count would again kill each leader in turn. |

**Cost.** The estimate now errs low, and a heap that is really full takes three collections to be noticed.

**Tests.** `HeapReserveTest` runs ZGC behind a thread that makes garbage. It failed without either half of the fix. `LargeCommitsTest` is as strict as it was, and now prints home's log. It passes with all its processes on two cores.
Two cores alone did not reproduce the failure, probably since they slow the copy as much as the collector. With only the collector's threads held to one busy core, a collection came within 6 MB of it.
With soft references also aged a hundred times as fast, the old code lost its slot in the first round of the test's second case. The new code kept it through five rounds and 22 lost reserves, five of which ended above the old mark.
