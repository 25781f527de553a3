package tidemark.postgres.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import tidemark.core.Scheduler;

/**
 * Notices when many transactions together, as of a backfill in batches, change one table faster
 * than the server can send. No commit ends that, and a table that rests is not heard from. So it
 * rests until the server writes far less WAL than it did, or else for a fixed time.
 */
final class Floods {
  /** Smaller commits are the application's usual work, and are left to {@link Surges}. */
  static final int BATCH_ROWS = 100;

  private static final long RUN_GAP_NANOS = 5 * Scheduler.SECONDS;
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

  /**
   * The batches that have followed a first. One that comes alone is over by the time it is seen.
   */
  private static final class Run {
    long rows;
    long rowsInWindow;
    long lastNanos;
  }

  private final LongUnaryOperator rowsWorthFollowing;
  private final Map<Long, Run> runs = new HashMap<>();
  private final Map<Long, Rest> rests = new HashMap<>();
  private long windowNanos;

  Floods(LongUnaryOperator rowsWorthFollowing) {
    this.rowsWorthFollowing = rowsWorthFollowing;
  }

  /** It has been committed, and costs as much as {@code weight} short rows. */
  void onBatch(long table, int rows, int weight) {
    Run run = runs.get(table);
    if (run == null) {
      run = new Run();
      runs.put(table, run);
    } else {
      run.rows += rows;
      run.rowsInWindow += weight;
    }
    run.lastNanos = windowNanos;
  }

  /** Whether the resting tables have changed. */
  boolean endWindow(boolean isLosing, double serverBytesPerNano, long nowNanos) {
    boolean hasChanged = rests.values().removeIf(rest -> rest.endsAt(serverBytesPerNano, nowNanos));
    for (Map.Entry<Long, Run> each : runs.entrySet()) {
      Run run = each.getValue();
      if (isLosing
          && run.rowsInWindow >= Backlog.BUSY_ROWS
          && run.rows > rowsWorthFollowing.applyAsLong(each.getKey())) {
        hasChanged |= rest(each.getKey(), serverBytesPerNano, nowNanos);
      }
      run.rowsInWindow = 0;
    }
    runs.values().removeIf(run -> windowNanos - run.lastNanos > RUN_GAP_NANOS);
    windowNanos = nowNanos;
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
