package tidemark.transport.quic;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/** What the connections to one site have measured, summed up every 50 ms. Not thread-safe. */
final class PathMeter {
  static final long INTERVAL_NANOS = 50 * Scheduler.MILLIS;

  /** A shorter wait is not taken for a queue. */
  static final long QUEUE_NANOS = 5 * Scheduler.MILLIS;

  /** A link with no buffer shows congestion only as loss, well above what random loss reaches. */
  static final double CONGESTIVE_LOSS = 0.12;

  /** This much loss beyond twice the usual, while a queue stands, is that queue overflowing. */
  private static final double OVERFLOW_LOSS = 0.04;

  /** In a row, because one burst of loss on a busy machine looks the same for a moment. */
  private static final int UPDATES_TO_PROVE_OVERFLOW = 3;

  private static final double FIRST_LOSS = 0.01;
  private static final int PACKETS_PER_LOSS_UPDATE = 250;
  private static final double AVERAGING_WEIGHT = 0.25;

  /** Losing this many packets, and a third of those sent in one sample, is not chance. */
  private static final int BURST_PACKETS = 6;

  private static final long BURST_MEMORY_NANOS = 30 * Scheduler.SECONDS;
  private static final int REMEMBERED_INTERVALS = 40;

  /** One connection's round trip, the part of it spent in queues, and its counts since last. */
  record Sample(long roundTripNanos, long queueNanos, long bytes, long packets, long lostPackets) {}

  /**
   * @param queueNanos the least of the interval, so that one late thread is not taken for a queue
   * @param sendRate bytes a second put on the link
   * @param deliveryRate bytes a second that came through. While a queue stands, that is the
   *     capacity.
   * @param overflowing whether packets were lost to a full queue
   * @param lossy whether more were lost than chance explains, with no queue to show for it
   */
  record Interval(
      long nanos,
      long queueNanos,
      double sendRate,
      double deliveryRate,
      boolean overflowing,
      boolean lossy) {
    double perSecond(long bytes) {
      return (double) bytes * Scheduler.SECONDS / nanos;
    }
  }

  private record Mark(long atNanos, long bytes) {}

  private final ArrayDeque<Mark> sentBy = new ArrayDeque<>();
  private long bytes;
  private long packets;
  private long lostPackets;
  private double loss = FIRST_LOSS;
  private double latestLoss;
  private boolean countedWhileQueued;
  private int updatesOverflowing;
  private boolean overflowing;
  private boolean lossy;
  private long burstyUntilNanos;
  private long roundTripNanos;
  private long leastQueueNanos = Long.MAX_VALUE;
  private double answeredBytes;
  private double usualSendRate;
  private double usualDeliveryRate;
  private long queuedUntilNanos;

  PathMeter(long nowNanos) {
    sentBy.add(new Mark(nowNanos, 0));
    burstyUntilNanos = nowNanos;
    queuedUntilNanos = nowNanos;
  }

  /** The interval that this sample ends, if it ends one. */
  @Nullable Interval add(long nowNanos, Sample sample) {
    roundTripNanos = sample.roundTripNanos();
    leastQueueNanos = Math.min(leastQueueNanos, sample.queueNanos());
    bytes += sample.bytes();
    countLoss(nowNanos, sample);
    Mark start = sentBy.getLast();
    long nanos = nowNanos - start.atNanos();
    if (nanos < INTERVAL_NANOS) {
      return null;
    }
    sentBy.add(new Mark(nowNanos, bytes));
    if (sentBy.size() > REMEMBERED_INTERVALS) {
      sentBy.removeFirst();
    }
    // By now, all that was sent a round trip ago has been acknowledged or lost.
    double answered = bytesSentBy(nowNanos - roundTripNanos);
    double seconds = (double) nanos / Scheduler.SECONDS;
    Interval interval =
        new Interval(
            nanos,
            leastQueueNanos,
            (bytes - start.bytes()) / seconds,
            (answered - answeredBytes) * (1 - latestLoss) / seconds,
            overflowing,
            lossy);
    overflowing = false;
    lossy = false;
    usualSendRate += (interval.sendRate() - usualSendRate) * AVERAGING_WEIGHT;
    usualDeliveryRate += (interval.deliveryRate() - usualDeliveryRate) * AVERAGING_WEIGHT;
    answeredBytes = answered;
    leastQueueNanos = Long.MAX_VALUE;
    return interval;
  }

  private void countLoss(long nowNanos, Sample sample) {
    // Spares are no cure for a queue that overflows, so its losses must not call for more.
    if (sample.queueNanos() >= QUEUE_NANOS) {
      queuedUntilNanos = nowNanos + sample.roundTripNanos();
    }
    countedWhileQueued |= queuedUntilNanos - nowNanos > 0;
    if (sample.queueNanos() < QUEUE_NANOS
        && sample.lostPackets() >= BURST_PACKETS
        && sample.lostPackets() * 3 >= sample.packets()) {
      burstyUntilNanos = nowNanos + BURST_MEMORY_NANOS;
    }
    packets += sample.packets();
    lostPackets += sample.lostPackets();
    if (packets >= PACKETS_PER_LOSS_UPDATE) {
      latestLoss = Math.min(1, (double) lostPackets / packets);
      if (countedWhileQueued && latestLoss > 2 * loss + OVERFLOW_LOSS) {
        overflowing |= ++updatesOverflowing >= UPDATES_TO_PROVE_OVERFLOW;
      } else {
        updatesOverflowing = 0;
        loss += (latestLoss - loss) * AVERAGING_WEIGHT;
        lossy |= Math.min(loss, latestLoss) > CONGESTIVE_LOSS;
      }
      countedWhileQueued = false;
      packets = 0;
      lostPackets = 0;
    }
  }

  private double bytesSentBy(long atNanos) {
    Mark before = sentBy.getFirst();
    for (Mark mark : sentBy) {
      if (mark.atNanos() - atNanos > 0) {
        long span = mark.atNanos() - before.atNanos();
        double part = span == 0 ? 0 : (double) (atNanos - before.atNanos()) / span;
        return before.bytes() + part * (mark.bytes() - before.bytes());
      }
      before = mark;
    }
    return before.bytes();
  }

  long roundTripNanos() {
    return roundTripNanos;
  }

  /** Bytes a second, over the last few intervals. */
  double usualSendRate() {
    return usualSendRate;
  }

  double usualDeliveryRate() {
    return usualDeliveryRate;
  }

  /** The share of the last thousand or so packets that was lost, leaving out full queues. */
  double loss() {
    return loss;
  }

  boolean losesBursts(long nowNanos) {
    return burstyUntilNanos - nowNanos > 0;
  }
}
