package tidemark.transport.emulator;

import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;

/** Decides the fate of each packet in one direction of an emulated link. */
public final class LinkModel {
  public static final long DROPPED = -1;

  /** IPv4 and UDP headers. */
  static final int HEADER_BYTES = 28;

  private static final int MAX_PACKET_BYTES = 1500;

  private final LinkConditions conditions;
  private final RandomGenerator random;
  private long freeAtNanos;
  private long outageStartNanos;
  private long outageEndNanos;

  public LinkModel(LinkConditions conditions, RandomGenerator random, long nowNanos) {
    this.conditions = conditions;
    this.random = random;
    freeAtNanos = nowNanos;
    outageStartNanos = nowNanos;
    outageEndNanos = nowNanos;
  }

  /** How long the packet takes to cross, or {@link #DROPPED}. */
  public long transitNanos(long nowNanos, int payloadBytes) {
    int bytes = payloadBytes + HEADER_BYTES;
    long waitNanos = Math.max(0, freeAtNanos - nowNanos);
    if (bytes > MAX_PACKET_BYTES || waitNanos > nanos(conditions.queueMillis())) {
      return DROPPED;
    }
    waitNanos += (long) (bytes * 8_000.0 / conditions.megabitsPerSecond());
    freeAtNanos = nowNanos + waitNanos;
    return isLost(freeAtNanos) ? DROPPED : waitNanos + nanos(conditions.roundTripMillis() / 2);
  }

  private boolean isLost(long atNanos) {
    double loss = conditions.lossPercent() / 100;
    double burstMillis = conditions.meanBurstMillis();
    if (burstMillis == 0 || loss == 0 || loss == 1) {
      return random.nextDouble() < loss;
    }
    while (outageEndNanos - atNanos <= 0) {
      double gapMillis = random.nextExponential() * burstMillis * (1 - loss) / loss;
      outageStartNanos = outageEndNanos + nanos(gapMillis);
      outageEndNanos = outageStartNanos + nanos(random.nextExponential() * burstMillis) + 1;
    }
    return atNanos - outageStartNanos >= 0;
  }

  private static long nanos(double millis) {
    return (long) (millis * Scheduler.MILLIS);
  }
}
