package tidemark.transport;

import tidemark.core.Scheduler;

/**
 * Congestion control for all that a node sends to one other site. Thread-safe.
 *
 * <p>Long links lose packets at random, so ordinary loss says nothing about room. A queue does: a
 * round trip that stays above its least means that the link is full. Two things can then give way,
 * the pace of bulk transfers and the share of redundancy that is sent. Both come back slowly at
 * first and then faster, so that a full link is probed gently and an empty one is soon used.
 */
final class SitePath {
  private static final long INTERVAL_NANOS = 50 * Scheduler.MILLIS;
  private static final long QUEUE_NANOS = 5 * Scheduler.MILLIS;
  private static final long LONG_QUEUE_NANOS = 25 * Scheduler.MILLIS;

  /** A link with no buffer shows congestion only as loss, well above what random loss reaches. */
  static final double CONGESTIVE_LOSS = 0.12;

  private static final double FIRST_LOSS = 0.01;

  /** Losing this many packets and a third of those sent in one sample is not chance. */
  private static final int BURST_PACKETS = 6;

  private static final long BURST_MEMORY_NANOS = 30 * Scheduler.SECONDS;
  private static final int PACKETS_PER_LOSS_SAMPLE = 250;
  private static final double MIN_BULK_RATE = 128 << 10;
  private static final double FIRST_BULK_RATE = 4 << 20;
  private static final double MAX_BULK_RATE = 256 << 20;
  private static final double FIRST_GROWTH = 0.01;
  private static final double ROUNDS_TO_DOUBLE_GROWTH = 2;
  private static final double GENTLE_BACK_OFF = 0.85;
  private static final double HARD_BACK_OFF = 0.5;

  /** A sender that was late may catch up by this much. */
  private static final long CATCH_UP_NANOS = 2 * Scheduler.MILLIS;

  private static final int MAX_SLICE_BYTES = 40 << 10;

  private double bulkRate = FIRST_BULK_RATE;
  private double redundancyShare = 1;
  private double spareCredit;

  /** By what fraction the pace rises in a round trip. */
  private double growth = 1;

  private long nextSliceNanos;
  private long roundTripNanos;
  private long intervalStartNanos;
  private long leastQueueNanos = Long.MAX_VALUE;
  private long previousQueueNanos;
  private long holdUntilNanos;
  private long bulkBytes;
  private long redundantBytes;
  private long packetsSent;
  private long packetsLost;
  private double loss = FIRST_LOSS;
  private long burstyUntilNanos;

  SitePath(long nowNanos) {
    nextSliceNanos = nowNanos;
    intervalStartNanos = nowNanos;
    holdUntilNanos = nowNanos;
    burstyUntilNanos = nowNanos;
  }

  /** About a millisecond's worth of bulk. */
  synchronized int sliceBytes() {
    return Math.clamp((long) bulkRate / 1000, Shard.MAX_PAYLOAD_BYTES, MAX_SLICE_BYTES);
  }

  /** Books the next turn on the link for a slice, and returns how long to wait for it. */
  synchronized long reserve(long nowNanos, int bytes) {
    long waitNanos = Math.max(nextSliceNanos - nowNanos, -CATCH_UP_NANOS);
    nextSliceNanos = nowNanos + waitNanos + (long) (bytes / bulkRate * Scheduler.SECONDS);
    bulkBytes += bytes;
    return Math.max(waitNanos, 0);
  }

  /** How many of the wanted spares there is room for. */
  synchronized int allowSpares(int wanted, int bytesEach) {
    spareCredit += wanted * redundancyShare;
    int allowed = Math.min(wanted, (int) spareCredit);
    spareCredit -= allowed;
    redundantBytes += (long) allowed * bytesEach;
    return allowed;
  }

  /** Whether a parcel is worth sending again later, because losses come in bursts. */
  synchronized boolean allowLateCopy(long nowNanos, int bytes) {
    return burstyUntilNanos - nowNanos > 0 && hasRoomForCopies() && allowSpares(1, bytes) > 0;
  }

  synchronized boolean hasRoomForCopies() {
    return redundancyShare > HARD_BACK_OFF;
  }

  synchronized void countRedundancy(int bytes) {
    redundantBytes += bytes;
  }

  /** Takes one connection's round trip, how much of it is queueing, and its packets since last. */
  synchronized void observe(long nowNanos, long rttNanos, long queueNanos, long sent, long lost) {
    roundTripNanos = rttNanos;
    leastQueueNanos = Math.min(leastQueueNanos, queueNanos);
    packetsSent += sent;
    packetsLost += lost;
    if (lost >= BURST_PACKETS && lost * 3 >= sent) {
      burstyUntilNanos = nowNanos + BURST_MEMORY_NANOS;
    }
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    if (packetsSent >= PACKETS_PER_LOSS_SAMPLE) {
      loss += (Math.min(1, (double) packetsLost / packetsSent) - loss) / 4;
      packetsSent = 0;
      packetsLost = 0;
    }
    if (nowNanos - holdUntilNanos >= 0) {
      adjust(nowNanos, elapsedNanos);
    }
    previousQueueNanos = leastQueueNanos;
    leastQueueNanos = Long.MAX_VALUE;
    intervalStartNanos = nowNanos;
    bulkBytes = 0;
    redundantBytes = 0;
  }

  private void adjust(long nowNanos, long elapsedNanos) {
    double usedRate = (double) bulkBytes * Scheduler.SECONDS / elapsedNanos;
    boolean lossy = loss > CONGESTIVE_LOSS;
    if (!lossy && leastQueueNanos < QUEUE_NANOS) {
      double rounds = Math.min(1, (double) elapsedNanos / Math.max(roundTripNanos, INTERVAL_NANOS));
      if (usedRate > bulkRate / 2) {
        bulkRate = Math.min(MAX_BULK_RATE, bulkRate * Math.pow(1 + growth, rounds));
      }
      redundancyShare = Math.min(1, redundancyShare + growth * rounds);
      growth = Math.min(1, growth * Math.pow(2, rounds / ROUNDS_TO_DOUBLE_GROWTH));
      return;
    }
    boolean draining = leastQueueNanos < previousQueueNanos - Scheduler.MILLIS;
    if (draining && !lossy) {
      return;
    }
    boolean severe = lossy || leastQueueNanos > LONG_QUEUE_NANOS;
    if (severe && redundantBytes > bulkBytes) {
      redundancyShare *= HARD_BACK_OFF;
    } else if (bulkBytes == 0) {
      return;
    }
    if (bulkBytes > 0) {
      double backOff = severe ? HARD_BACK_OFF : GENTLE_BACK_OFF;
      bulkRate = Math.max(MIN_BULK_RATE, Math.clamp(usedRate, bulkRate / 2, bulkRate) * backOff);
    }
    growth = FIRST_GROWTH;
    // The effect shows a round trip from now.
    holdUntilNanos = nowNanos + roundTripNanos + INTERVAL_NANOS;
  }

  synchronized long roundTripNanos() {
    return roundTripNanos;
  }

  synchronized double loss() {
    return loss;
  }

  synchronized double bulkBytesPerSecond() {
    return bulkRate;
  }

  synchronized double redundancyShare() {
    return redundancyShare;
  }
}
