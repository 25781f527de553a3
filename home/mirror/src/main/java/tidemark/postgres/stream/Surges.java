package tidemark.postgres.stream;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Finds the table whose small commits outrun the stream. Such a table is likely to be read too, and
 * must be compared after a rest, so this errs towards finding none.
 *
 * <p>A stream that falls behind for any other reason, such as a rewrite or a busy machine, brings
 * each table's rows more slowly than it did while it kept up. Only the table that is to blame comes
 * faster.
 */
final class Surges {
  /** The usual rates are those of about the last half minute in which the stream kept up. */
  private static final double KEPT_EACH_WINDOW = 0.995;

  private static final long LOSING_NANOS = 300 * Scheduler.MILLIS;
  private static final long STALL_NANOS = 600 * Scheduler.MILLIS;

  /** The backlog of a stall, or of a new stream, is nobody's fault for this long. */
  private static final long GRACE_NANOS = 30 * Scheduler.SECONDS;

  /** Resting a table that has gained fewer rows than this in a second would not help. */
  private static final double MIN_RISE = 20_000;

  /** More rows a second than any server can send, so the backlog will not pass by itself. */
  private static final double HOPELESS_RISE = 250_000;

  /** A lesser surge, or a slow spell at home, mostly ends before a comparison would. */
  private static final long PATIENCE_NANOS = 60 * Scheduler.SECONDS;

  /** How a window has left the stream. */
  enum Pace {
    KEEPING_UP,
    GAINING,
    LOSING,
    /** And sites are about to run out of proofs. */
    FAR_BEHIND
  }

  private final Map<Long, Integer> rowsInWindow = new HashMap<>();
  private final Tally usual = new Tally();
  private Tally losing = new Tally();
  private @Nullable Long windowNanos;
  private long graceNanos = GRACE_NANOS;
  private long behindNanos;

  private static final class Tally {
    final Map<Long, Double> rows = new HashMap<>();
    double nanos;

    void add(Map<Long, Integer> window, long windowNanos) {
      rows.replaceAll((_, count) -> count * KEPT_EACH_WINDOW);
      rows.values().removeIf(count -> count < 1);
      window.forEach((table, count) -> rows.merge(table, (double) count, Double::sum));
      nanos = nanos * KEPT_EACH_WINDOW + (double) windowNanos;
    }

    double perSecond(long table) {
      return nanos == 0 ? 0 : rows.getOrDefault(table, 0.0) / nanos * Scheduler.SECONDS;
    }
  }

  /** They have been committed. A long row counts as several. */
  void onRows(long table, int rows) {
    rowsInWindow.merge(table, rows, Integer::sum);
  }

  /**
   * Gives the table that should rest, or null.
   *
   * @param overload how many times as fast as the stream the server is writing
   */
  @Nullable Long endWindow(Pace pace, double overload, long nowNanos) {
    long nanos = windowNanos == null ? 0 : nowNanos - windowNanos;
    windowNanos = nowNanos;
    graceNanos = nanos > STALL_NANOS ? GRACE_NANOS : graceNanos - nanos;
    behindNanos = pace == Pace.KEEPING_UP ? 0 : behindNanos + nanos;
    switch (pace) {
      case KEEPING_UP -> {
        // In its first window a stream has not been measured yet.
        graceNanos = usual.nanos > LOSING_NANOS ? 0 : graceNanos;
        usual.add(rowsInWindow, nanos);
        losing = new Tally();
      }
      case GAINING -> losing = new Tally();
      case LOSING, FAR_BEHIND -> losing.add(rowsInWindow, nanos);
    }
    rowsInWindow.clear();
    return pace == Pace.FAR_BEHIND && graceNanos <= 0 && losing.nanos >= LOSING_NANOS
        ? takeCulprit(
            behindNanos < PATIENCE_NANOS ? Math.max(MIN_RISE, HOPELESS_RISE / overload) : MIN_RISE)
        : null;
  }

  private @Nullable Long takeCulprit(double leastRise) {
    Long culprit = null;
    double mostRise = leastRise;
    for (long table : losing.rows.keySet()) {
      double rise = losing.perSecond(table) - usual.perSecond(table);
      if (rise > mostRise) {
        culprit = table;
        mostRise = rise;
      }
    }
    // The rows that it has written so far are still to come.
    graceNanos = culprit == null ? 0 : GRACE_NANOS;
    return culprit;
  }
}
