# Applying a write at most once

## The problem

A cache that hears nothing sends the write again, perhaps to a new leader. The repeat must get the
first outcome, an error included: a duplicate-key error that turned into a commit on the second try
would break the promise that an error means "never". At 60,000 writes a second, remembering has to be
cheap and has to end.

## Where outcomes live

These were compared by reasoning; only the last was built.

| option | against it |
|---|---|
| A RocksDB key for each write | A look-up, a put and later a delete for every commit. The one look-up that an update needs anyway measured about 10 µs. |
| A map built when a replica becomes leader | A million entries to load inside the second allowed for failover. |
| A map of objects on every replica | A million live objects for the collector, replaced every 15 s. |
| **One blob for each batch, and on every replica tables of offsets into the blobs** | Nothing much: adding and finding were about 10% of the sequencer's time. |

The tables are kept by the second in which a write was issued, so expiry drops a whole table.

Every part of a transaction is recorded, not only the commit. Otherwise a late duplicate of part 0
could open the transaction afresh at a new leader, and the commit would apply to results that the
client never saw, such as a different generated id. Sending every outcome through the log has two more
uses: an error is released only when what caused it is durable, and a sequence value is seen only
after its counter has been recorded.

## Clocks

Both "too old to run" and "old enough to forget" are judged by commit timestamps, which never fall.
A clock that jumps forward expires the writes in flight, which get `08007`; it cannot revive one.

A jump back is the subtle case. With plain `max(previous + 1, clock)`, timestamps would all but stand
still until the clock caught up, perhaps for a year. Nothing would expire, the outcomes would reach
their memory limit, and writes would be refused for good. So while the clock is behind, timestamps
advance at seven eighths of elapsed time.

The sender's idea of the time matters too. A follower that was far behind in the log dated its clients'
writes so early that they arrived expired; see [replication](replication.md#loads-that-outrun-a-replica).

## What the simulator found

Both were about restores, which I had treated as a clean break.

- A restore deleted the outcomes. A write that was in the backup and still being retried ran twice.
- A write answered after the backup, with a duplicate still on its way, ran in the new history, even
  if its answer had been an error. One issued before the history began now gets `08007`.
