# A mirror that has filled its disk may not start again

**Found by** a tester of the operator's tools, with a lone home node on a file system of 400 MB. It is still open.

**How it showed.** A table grew until the mirror stopped, and statements were passed through. Home was restarted with that table excluded. It then exited, or refused every statement with `53000`, in 2 runs of 2.

**Cause.** Only the built-in database refuses writes when the room runs low. The mirror goes on, and uses up the ballast too. A start has to replay the Raft log and flush it, and the pool lends nothing until the store has a catalog.

**What we tried.** The mirror kept its ballast while it ran, and gave it up only at the next start. That failed in 2 runs of 2: the flush after the replay needed more than those 64 MB.
The log of one run also speaks against stopping the mirror at the mark of 128 MB. The disk overflowed 0.3 s after the room was seen to be low, in a flush of rows that had been accepted already.

| Other option | Against it |
|---|---|
| Keep room for all that can be unflushed | Memtables may hold 768 MB, so a small disk that works today would mirror nothing. A leader also does not know its followers' room. |
| Empty the folder unasked | It holds the offset of tokens and the memory of failovers, which keeps home from a replaced primary. |

**What changed.** Part of the hang was [an election that was never held again](bug-election-never-held-again.md). With that mended, statements were served after the restart in 2 runs of 4. The log said "refusing writes", which a mirror does not do. It now says what to do.

**Test.** `FullMirrorTest` is expected to fail.
