package tidemark.frontend.http;

import java.time.Duration;

/**
 * Tells from the probes of {@code /readyz} how long a load balancer will take to notice that it
 * fails. Thread-safe.
 */
public final class Probes {
  /** Balancers usually want two or three failures in a row. */
  private static final int TO_NOTICE = 3;

  private static final long LEAST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MOST_NANOS = Duration.ofSeconds(10).toNanos();

  private int count;
  private long lastNanos;

  /** The longest recent one, since the probes of several balancers may come close together. */
  private long gapNanos;

  private boolean isLeaving;

  /** Gives false once the node is leaving. */
  synchronized boolean onProbe(long nowNanos) {
    count = count > 0 && nowNanos - lastNanos > 2 * MOST_NANOS ? 1 : Math.min(count + 1, TO_NOTICE);
    gapNanos = count == 1 ? 0 : Math.max(nowNanos - lastNanos, gapNanos * 7 / 8);
    lastNanos = nowNanos;
    return !isLeaving;
  }

  /** Fails them from now on. Gives how long to go on serving, which is 0 if nobody is probing. */
  public synchronized long leave(long nowNanos) {
    isLeaving = true;
    long noticeNanos = Math.clamp(TO_NOTICE * gapNanos, LEAST_NANOS, MOST_NANOS);
    return count == TO_NOTICE && nowNanos - lastNanos <= noticeNanos ? noticeNanos : 0;
  }
}
