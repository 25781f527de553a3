package tidemark.net;

import java.util.Arrays;
import tidemark.core.Allowance;
import tidemark.core.Scheduler;

/**
 * A node's part of the reads that home can take. The node tells home how many it wants to send, and
 * home's replies say how many it may, so that the excess is refused without a round trip.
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

  /**
   * The most that any one party gets, if whoever wants less than an equal part gets what it wants
   * and the others share the rest. {@link #UNLIMITED} if there is enough for all.
   */
  public static long fairLevel(long[] wishes, long total) {
    long[] wanted = Arrays.stream(wishes).sorted().toArray();
    long left = total;
    for (int i = 0; i < wanted.length; i++) {
      long equalPart = left / (wanted.length - i);
      if (wanted[i] > equalPart) {
        return Math.max(1, equalPart);
      }
      left -= wanted[i];
    }
    return UNLIMITED;
  }

  /** Counts a read as wanted, whatever then keeps it from being sent. */
  public void want(long nowNanos) {
    wantedPerSecond = faded(nowNanos) + 1 / AVERAGING_SECONDS;
    wantedNanos = nowNanos;
  }

  private double faded(long nowNanos) {
    double seconds = (double) (nowNanos - wantedNanos) / Scheduler.SECONDS;
    return wantedPerSecond == 0 ? 0 : wantedPerSecond * Math.exp(-seconds / AVERAGING_SECONDS);
  }

  public boolean tryTake(long nowNanos) {
    return !isLimited(nowNanos) || allowance.tryTake((double) grantedPerSecond, nowNanos);
  }

  public boolean isLimited(long nowNanos) {
    return grantedPerSecond != UNLIMITED && nowNanos < grantedUntilNanos;
  }

  public long wantedPerSecond(long nowNanos) {
    return (long) faded(nowNanos);
  }

  public void grant(long perSecond, long nowNanos) {
    grantedPerSecond = perSecond;
    grantedUntilNanos = nowNanos + GRANT_NANOS;
  }
}
