package tidemark.net;

import java.util.stream.LongStream;
import tidemark.core.Scheduler;

/**
 * Turns what something at home gets through into the {@link Ration}s of those who send it reads.
 * While a queue stands, the rate that it serves is its capacity, and they share a little less than
 * that. Once the queue has gone the allowance grows, and it lapses when there has been enough for
 * all for a while.
 */
public final class FairRate {
  /** A wait of this long shows a queue. */
  private static final long QUEUE_NANOS = 50 * Scheduler.MILLIS;

  private static final long LAPSE_NANOS = 2 * Scheduler.SECONDS;
  private static final double AVERAGING_SECONDS = 0.2;
  private static final double DRAINING_SHARE = 0.95;
  private static final double LEAST_SHARE = 0.5;

  /** Slow enough that a far site hears of a queue before it has gone far over. */
  private static final double GROWTH_A_SECOND = 1.7;

  /** So few are slowed enough by their wait in the queue. */
  private static final double LEAST_A_SECOND = 100;

  private int served;
  private double servedPerSecond;
  private double allowedPerSecond;
  private long level = Ration.UNLIMITED;
  private long steppedNanos;
  private long shortNanos;
  private long rationedUntilNanos = Long.MIN_VALUE;

  public void onServed() {
    served++;
  }

  /** There are no rations until this is called. */
  public void ration(long nowNanos) {
    rationedUntilNanos = nowNanos + LAPSE_NANOS;
  }

  public boolean isRationed(long nowNanos) {
    return nowNanos < rationedUntilNanos;
  }

  /** For how long there had been a queue at the last step. */
  public long standingNanos() {
    return steppedNanos - shortNanos;
  }

  /** The most that any party may send a second, or {@link Ration#UNLIMITED}. */
  public long level() {
    return level;
  }

  public boolean isDue(long nowNanos) {
    return nowNanos - steppedNanos >= QUEUE_NANOS;
  }

  /**
   * Call it many times a second while reads come.
   *
   * @param waitNanos how long reads are having to wait
   */
  public void step(long waitNanos, LongStream wishes, long nowNanos) {
    double seconds = Math.clamp((double) (nowNanos - steppedNanos) / Scheduler.SECONDS, 0.001, 1);
    boolean hasQueue = waitNanos > QUEUE_NANOS;
    shortNanos = hasQueue && seconds < 1 ? shortNanos : nowNanos;
    steppedNanos = nowNanos;
    servedPerSecond +=
        (served / seconds - servedPerSecond) * Math.min(1, seconds / AVERAGING_SECONDS);
    served = 0;
    double share = Math.max(LEAST_SHARE, DRAINING_SHARE - (double) waitNanos / Scheduler.SECONDS);
    allowedPerSecond =
        Math.max(
            LEAST_A_SECOND,
            hasQueue
                ? share * servedPerSecond
                : Math.clamp(
                    allowedPerSecond * Math.pow(GROWTH_A_SECOND, seconds),
                    servedPerSecond,
                    2 * servedPerSecond));
    level =
        isRationed(nowNanos)
            ? Ration.fairLevel(wishes.toArray(), (long) allowedPerSecond)
            : Ration.UNLIMITED;
    if (level != Ration.UNLIMITED) {
      ration(nowNanos);
    }
  }
}
