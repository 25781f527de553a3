package tidemark.postgres.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tidemark.core.Scheduler;

/**
 * Notices when many transactions together, as of a backfill in batches, change one table faster
 * than the server can send. No commit ends that, so the table rests for a fixed time.
 */
final class Floods {
  /** Smaller commits are the application's usual work, on the tables that it also reads. */
  private static final int BATCH_ROWS = 100;

  private static final long REST_NANOS = 30 * Scheduler.SECONDS;

  private final Map<Long, Integer> rowsInWindow = new HashMap<>();
  private final Map<Long, Long> restsUntilNanos = new HashMap<>();

  /** They have been committed. */
  void onRows(long table, int rows) {
    if (rows >= BATCH_ROWS) {
      rowsInWindow.merge(table, rows, Integer::sum);
    }
  }

  /** Whether the resting tables have changed. */
  boolean endWindow(boolean isLosing, long nowNanos) {
    boolean hasChanged = restsUntilNanos.values().removeIf(until -> nowNanos - until >= 0);
    for (Map.Entry<Long, Integer> rows : rowsInWindow.entrySet()) {
      if (isLosing && rows.getValue() >= Backlog.BUSY_ROWS) {
        hasChanged |= restsUntilNanos.putIfAbsent(rows.getKey(), nowNanos + REST_NANOS) == null;
      }
    }
    rowsInWindow.clear();
    return hasChanged;
  }

  Set<Long> resting() {
    return restsUntilNanos.keySet();
  }
}
