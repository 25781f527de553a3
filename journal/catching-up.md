# Letting a replacement catch up

## The problem

A follower of a 400 MB database was replaced by an empty one while 20 MB of rows were rewritten each
second, and its copy was held to 30 MB/s. It never became ready. The leader put off its next snapshot
for a lagging follower, but only until 768 MB of log, and an update is in the log several times over:
as the row, and as the old and new rows for caches. So the next snapshot came before the last had
arrived. It deleted the files being sent, and the transfer began again. Every attempt stayed on the
follower's disk.

## Options

| Option | Why not, or why |
|---|---|
| Keep the old snapshot's files until the transfer ends | The new snapshot also cuts the log, so the follower would then need that one |
| Let Ratis keep the log for all followers | A dead replica fills the others' disks |
| A larger fixed multiple | Fails in the same way for a larger database |
| Slow the writes | A replacement would cost clients their latency |
| **No snapshot while a follower is behind and answers** | Chosen |

That is bounded by the snapshot's own size, by the free disk, and by the heap that Ratis takes for
each entry. "Behind" was 1,000 entries, which with entries of 1 MB is far more than the 64 that a
snapshot leaves in the log. It is now those 64.

Two runs on a busy shared machine, with all three replicas on one disk:

| Writes achieved | Copy received | Ready after |
|---|---|---|
| 14 MB/s | 592 MB, once | 47 s |
| 18 MB/s | 547 MB, once | 39 s |

A transfer still starts again from nothing if the follower stalls for about three seconds.

## Deleting broken transfers

The first idea was to delete one that had been idle for a minute. But Ratis makes its folder anew for
each chunk, and never checks that the earlier files are still there. A replica that woke from a pause
could have installed half a snapshot. So a transfer is deleted only when it cannot finish: a later one
has begun, the log has overtaken it, or the replica has restarted.
