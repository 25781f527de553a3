package tidemark.frontend.uplink;

import tidemark.core.Scheduler;

/**
 * The first seconds of a stall, in which a node passes on only as many reads as PostgreSQL answers
 * promptly. The others wait for the site, which is usually back by then, as after a bulk update. A
 * stall that lasts longer is left to home's rations. Safe for any thread.
 */
public final class Respite {
  static final long LENGTH_NANOS = 4 * Scheduler.SECONDS;

  /** The next one begins only after this long without need, or overload would never be shed. */
  static final long CALM_NANOS = 5 * Scheduler.SECONDS;

  /** So many reads always go. Home sheds none of a few dozen, which all nodes have to share. */
  static final int LEAST_WINDOW = 4;

  /** Half of the wait after which home sheds a flood's reads. */
  private static final long PROMPT_NANOS = 50 * Scheduler.MILLIS;

  private int away;
  private int window = LEAST_WINDOW;
  private long beganNanos;
  private long neededNanos;

  Respite(long nowNanos) {
    neededNanos = nowNanos - CALM_NANOS;
  }

  /** Whether one is on, for a read that would be refused otherwise. It may begin one. */
  public synchronized boolean covers(long nowNanos) {
    if (nowNanos - neededNanos >= CALM_NANOS) {
      beganNanos = nowNanos;
      window = LEAST_WINDOW;
    }
    neededNanos = nowNanos;
    return nowNanos - beganNanos < LENGTH_NANOS;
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
