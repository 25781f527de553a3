package tidemark.pool;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.Scheduler;
import tidemark.net.Ration;

/**
 * Turns what the pool gets through of one kind of read into the nodes' rations. There are none
 * until a read has been shed, and they lapse when there has been enough for all for a while.
 */
final class ReadRate {
  private static final long WISH_NANOS = Scheduler.SECONDS;
  private static final long LAPSE_NANOS = 2 * Scheduler.SECONDS;
  private static final double AVERAGING_SECONDS = 0.2;
  private static final double DRAINING_SHARE = 0.9;

  /** Slow enough that a far site hears of a queue before it has gone far over. */
  private static final double GROWTH_A_SECOND = 1.7;

  /** So few are slowed enough by their wait in the queue. */
  private static final double LEAST_A_SECOND = 100;

  private record Wish(long perSecond, long heardNanos) {}

  private final Map<String, Wish> wishes = new HashMap<>();
  private int served;
  private double servedPerSecond;
  private double allowedPerSecond;
  private long level = Ration.UNLIMITED;
  private long steppedNanos;
  private long rationedUntilNanos = Long.MIN_VALUE;

  void onServed() {
    served++;
  }

  void onShed(long nowNanos) {
    rationedUntilNanos = nowNanos + LAPSE_NANOS;
  }

  boolean isRationed(long nowNanos) {
    return nowNanos < rationedUntilNanos;
  }

  /** The most that any node may send a second, or {@link Ration#UNLIMITED}. */
  long grant(String node, long wishedPerSecond, long nowNanos) {
    wishes.put(node, new Wish(wishedPerSecond, nowNanos));
    return level;
  }

  /**
   * @param hasQueue whether reads of this kind are having to wait
   */
  void step(boolean hasQueue, long nowNanos) {
    double seconds = Math.clamp((double) (nowNanos - steppedNanos) / Scheduler.SECONDS, 0.001, 1);
    steppedNanos = nowNanos;
    servedPerSecond +=
        (served / seconds - servedPerSecond) * Math.min(1, seconds / AVERAGING_SECONDS);
    served = 0;
    allowedPerSecond =
        Math.max(
            LEAST_A_SECOND,
            hasQueue
                ? DRAINING_SHARE * servedPerSecond
                : Math.clamp(
                    allowedPerSecond * Math.pow(GROWTH_A_SECOND, seconds),
                    servedPerSecond,
                    2 * servedPerSecond));
    wishes.values().removeIf(wish -> nowNanos - wish.heardNanos > WISH_NANOS);
    long[] wished = wishes.values().stream().mapToLong(Wish::perSecond).toArray();
    level =
        isRationed(nowNanos) ? Ration.fairLevel(wished, (long) allowedPerSecond) : Ration.UNLIMITED;
    if (level != Ration.UNLIMITED) {
      rationedUntilNanos = nowNanos + LAPSE_NANOS;
    }
  }
}
