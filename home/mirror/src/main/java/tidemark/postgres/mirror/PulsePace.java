package tidemark.postgres.mirror;

import java.util.Arrays;
import tidemark.core.Scheduler;

/**
 * Spaces heartbeats out where their glance at a large catalog would keep PostgreSQL busy. Any
 * thread may use it.
 */
final class PulsePace {
  /** With a small catalog, each costs PostgreSQL about half a millisecond. */
  private static final long LEAST_PERIOD_NANOS = 2 * Scheduler.MILLIS;

  /** Sites must keep their proofs, whatever the catalog. */
  private static final long MOST_PERIOD_NANOS = 250 * Scheduler.MILLIS;

  private static final long FREE_NANOS = Scheduler.MILLIS;

  /** A glance's time beyond what is free takes at most a tenth of a core. */
  private static final int PERIOD_PER_COST = 10;

  /** The quickest counts, since the others may have waited for a core. */
  private final long[] recentNanos = new long[32];

  private int next;

  synchronized void onGlance(long tookNanos) {
    recentNanos[next] = tookNanos;
    next = (next + 1) % recentNanos.length;
  }

  synchronized long leastPeriodNanos() {
    long costNanos = Arrays.stream(recentNanos).min().orElseThrow();
    return Math.clamp(
        PERIOD_PER_COST * (costNanos - FREE_NANOS), LEAST_PERIOD_NANOS, MOST_PERIOD_NANOS);
  }
}
