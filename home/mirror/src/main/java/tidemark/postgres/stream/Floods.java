package tidemark.postgres.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import tidemark.core.Scheduler;

/**
 * Notices when many transactions together, as of a backfill in batches, change one table faster
 * than the server can send. No commit ends that, and a table that rests is not heard from. So it
 * rests until the server writes far less WAL than it did, or else for a fixed time.
 */
final class Floods {
  /** Smaller commits are the application's usual work, and are left to {@link Surges}. */
  private static final int BATCH_ROWS = 100;

  private static final long MAX_REST_NANOS = 30 * Scheduler.SECONDS;
  private static final long CALM_NANOS = Scheduler.SECONDS;
  private static final double CALM_SHARE = 1 / 3.0;

  private static final class Rest {
    final long sinceNanos;
    final double calmBytesPerNano;
    long busyNanos;

    Rest(double serverBytesPerNano, long nowNanos) {
      calmBytesPerNano = CALM_SHARE * serverBytesPerNano;
      sinceNanos = nowNanos;
      busyNanos = nowNanos;
    }

    boolean endsAt(double serverBytesPerNano, long nowNanos) {
      busyNanos = serverBytesPerNano > calmBytesPerNano ? nowNanos : busyNanos;
      return nowNanos - busyNanos >= CALM_NANOS || nowNanos - sinceNanos >= MAX_REST_NANOS;
    }
  }

  private final Map<Long, Integer> rowsInWindow = new HashMap<>();
  private final Map<Long, Rest> rests = new HashMap<>();

  /** They have been committed. */
  void onRows(long table, int rows) {
    if (rows >= BATCH_ROWS) {
      rowsInWindow.merge(table, rows, Integer::sum);
    }
  }

  /** Whether the resting tables have changed. */
  boolean endWindow(boolean isLosing, double serverBytesPerNano, long nowNanos) {
    boolean hasChanged = rests.values().removeIf(rest -> rest.endsAt(serverBytesPerNano, nowNanos));
    for (Map.Entry<Long, Integer> rows : rowsInWindow.entrySet()) {
      if (isLosing && rows.getValue() >= Backlog.BUSY_ROWS) {
        hasChanged |= rest(rows.getKey(), serverBytesPerNano, nowNanos);
      }
    }
    rowsInWindow.clear();
    return hasChanged;
  }

  /** Whether it was not resting yet. */
  boolean rest(long table, double serverBytesPerNano, long nowNanos) {
    return rests.putIfAbsent(table, new Rest(serverBytesPerNano, nowNanos)) == null;
  }

  Set<Long> resting() {
    return rests.keySet();
  }
}
