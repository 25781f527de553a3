package tidemark.postgres.mirror;

import tidemark.core.Scheduler;
import tidemark.postgres.stream.StreamedCommit;

/**
 * Limits the rows of bulk commits that go to the sites one by one. A backfill in batches would fill
 * every link with them, so beyond the limit the log names only the ranges that changed. Small
 * commits never count: they are scattered, and their ranges would cover the whole table.
 */
final class BulkBudget {
  static final int BULK_ROWS = 1_000;
  private static final long BYTES_PER_SECOND = 2 << 20;
  private static final long MAX_BYTES = 4 << 20;

  private double bytes = MAX_BYTES;
  private long lastNanos;

  BulkBudget(long nowNanos) {
    lastNanos = nowNanos;
  }

  boolean admits(StreamedCommit commit, long nowNanos) {
    return admits(commit.changes().size(), commit.bytes(), nowNanos);
  }

  boolean admits(int rows, long size, long nowNanos) {
    if (rows < BULK_ROWS) {
      return true;
    }
    double earned = (double) (nowNanos - lastNanos) / Scheduler.SECONDS * BYTES_PER_SECOND;
    lastNanos = nowNanos;
    // One that does not fit takes what is left, so that a steady flood is never listed in part.
    bytes = Math.max(0, Math.min(MAX_BYTES, bytes + earned) - size);
    return bytes > 0;
  }
}
