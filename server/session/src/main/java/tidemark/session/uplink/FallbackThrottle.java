package tidemark.session.uplink;

import tidemark.core.Scheduler;

/**
 * The first seconds of a stall, in which a node passes on only as many reads as PostgreSQL answers
 * promptly. The others wait for the site, which is usually back by then, as after a bulk update. A
 * stall that lasts longer is left to home's rations. Safe for any thread.
 */
public final class FallbackThrottle {
  static final long LENGTH_NANOS = 4 * Scheduler.SECONDS;

  /** Needs that come this close together are of one stall, or overload would never be shed. */
  private static final long LULL_NANOS = Scheduler.SECONDS;

  /** Time without need beyond a lull gives back as much as it lasts, and this much gives all. */
  static final long CALM_NANOS = LULL_NANOS + LENGTH_NANOS;

  /** So many reads always go. Home sheds none of a few dozen, which all nodes have to share. */
  static final int LEAST_WINDOW = 4;

  /** Half of the wait after which home sheds a flood's reads. */
  private static final long PROMPT_NANOS = 50 * Scheduler.MILLIS;

  private int away;
  private int window = LEAST_WINDOW;
  private long spentNanos;
  private long neededNanos;

  FallbackThrottle(long nowNanos) {
    neededNanos = nowNanos - CALM_NANOS;
  }

  /** Whether one is on, for a read that would be refused otherwise. It may begin one. */
  public synchronized boolean covers(long nowNanos) {
    long gapNanos = nowNanos - neededNanos;
    if (gapNanos <= LULL_NANOS) {
      spentNanos += gapNanos;
    } else {
      spentNanos = Math.max(0, Math.min(spentNanos, LENGTH_NANOS) - (gapNanos - LULL_NANOS));
      window = LEAST_WINDOW;
    }
    neededNanos = nowNanos;
    return spentNanos < LENGTH_NANOS;
  }

  synchronized boolean holdsBack(long nowNanos) {
    return away >= LEAST_WINDOW && covers(nowNanos) && away >= window;
  }

  /** Counts the reads that have fallen back and are not yet answered. */
  synchronized void count(int change) {
    away += change;
  }

  /** One of them has had its answer, so much later than the quickest trip. */
  public synchronized void onAnswer(long lateNanos) {
    window =
        Math.max(
            LEAST_WINDOW, lateNanos < PROMPT_NANOS ? Math.min(window + 1, 2 * away) : window - 1);
  }
}
