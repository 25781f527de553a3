package tidemark.protocol;

import tidemark.core.Allowance;
import tidemark.core.Scheduler;

/**
 * A node's part of its site's budget of forwarded reads. The node tells home how many it wants to
 * send, and home's replies say how many it may, so that the excess is refused without a round trip.
 */
public final class Ration {
  /** What home grants while the site is within its budget. */
  public static final long UNLIMITED = 0;

  private static final long GRANT_NANOS = 2 * Scheduler.SECONDS;
  private static final double AVERAGING_SECONDS = 0.1;

  // Home forgives a site one second's burst, most of which is gone before any grant arrives.
  private final Allowance allowance = new Allowance(0.1);
  private double wantedPerSecond;
  private long wantedNanos;
  private long grantedPerSecond = UNLIMITED;
  private long grantedUntilNanos;

  /** Counts a read as wanted, whatever then keeps it from being sent. */
  void want(long nowNanos) {
    double seconds = (double) (nowNanos - wantedNanos) / Scheduler.SECONDS;
    wantedPerSecond =
        wantedPerSecond * Math.exp(-seconds / AVERAGING_SECONDS) + 1 / AVERAGING_SECONDS;
    wantedNanos = nowNanos;
  }

  boolean tryTake(long nowNanos) {
    return !isLimited(nowNanos) || allowance.tryTake((double) grantedPerSecond, nowNanos);
  }

  boolean isLimited(long nowNanos) {
    return grantedPerSecond != UNLIMITED && nowNanos < grantedUntilNanos;
  }

  long wantedPerSecond() {
    return (long) wantedPerSecond;
  }

  void grant(long perSecond, long nowNanos) {
    grantedPerSecond = perSecond;
    grantedUntilNanos = nowNanos + GRANT_NANOS;
  }
}
