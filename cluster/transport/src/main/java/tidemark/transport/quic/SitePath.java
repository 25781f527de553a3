package tidemark.transport.quic;

import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;

/**
 * Congestion control for all that a node sends to one other site. Thread-safe.
 *
 * <p>Long links lose packets at random, so ordinary loss says nothing about room. A queue does: a
 * round trip that stays above its least means that the link is full, and what comes through
 * meanwhile is its capacity. Sending is then cut to just under that. Three things give way in turn:
 * the pace of bulk transfers, the share of redundancy, and last the live lane, which is then paced
 * like bulk. They come back quickly while well under the capacity, and slowly near it.
 *
 * <p>A busy machine at either end looks like a queue too, and sending less does not cure it. So
 * until a queue has overflowed, which proves that the link is the limit, only bulk gives way, and
 * only down to its first pace. After that, delay alone never lowers the capacity that the overflow
 * showed, and the proof lapses unless another renews it. Otherwise each cut would measure the one
 * before it, and sending would shrink for as long as the machine was busy.
 *
 * <p>A cold site is busy at both ends and has little to lose from a late log, so while it is in a
 * hurry an unproven queue counts only if it is long. A machine that stalls loses packets too, so a
 * proof then lasts only a moment at first, and twice as long each time that it comes again.
 */
public final class SitePath {
  private static final long QUEUE_NANOS = PathMeter.QUEUE_NANOS;

  /** A shorter queue never costs redundancy. */
  private static final long LONG_QUEUE_NANOS = 20 * Scheduler.MILLIS;

  private static final long HURRIED_QUEUE_NANOS = 100 * Scheduler.MILLIS;
  private static final long HURRY_NANOS = 2 * Scheduler.SECONDS;

  /** A queue this long is as good a proof as an overflow. */
  private static final long BLOATED_QUEUE_NANOS = 500 * Scheduler.MILLIS;

  /** In a row, because a machine that has stalled answers late once. */
  private static final int INTERVALS_TO_PROVE_BLOAT = 3;

  /** So little fills no link, so what comes through says nothing of the capacity. */
  private static final double TRICKLE_RATE = 32 << 10;

  private static final long PROOF_MEMORY_NANOS = 60 * Scheduler.SECONDS;

  private static final long FIRST_HURRIED_PROOF_NANOS = Scheduler.SECONDS / 2;

  /** Long enough for the cuts that an overflow calls for. */
  private static final long FRESH_PROOF_NANOS = 3 * Scheduler.SECONDS;

  /** Longer than it takes to grow back into a queue after a cut. */
  private static final long FULL_MEMORY_NANOS = 3 * Scheduler.SECONDS;

  private static final long CARRIED_HALF_LIFE_NANOS = 2 * Scheduler.SECONDS;

  private static final double MIN_BULK_RATE = 128 << 10;
  private static final double FIRST_BULK_RATE = 8 << 20;
  private static final double MAX_BULK_RATE = 256 << 20;

  /** Bulk keeps this much of a full link, because a cache that is behind catches up with it. */
  private static final double BULK_SHARE_OF_FULL_LINK = 0.15;

  private static final double MIN_REDUNDANCY_SHARE = 0.05;
  private static final double USE_OF_CAPACITY = 0.85;
  private static final double DEEPEST_CUT = 0.4;
  private static final double WELL_PAST_CAPACITY = 1.1;

  /** A pace that is not kept up with is not raised. */
  private static final double PACE_IN_USE = 0.85;

  /** Bounds on the fraction by which sending rises in a round trip. */
  private static final double MIN_GROWTH = 0.005;

  private static final double MAX_GROWTH = 0.5;
  private static final double ROUNDS_TO_DOUBLE_PROBING = 12;
  private static final double ROUNDS_TO_DOUBLE_UNPROVEN = 3;

  /** A sender that was late may catch up by this much. */
  private static final long CATCH_UP_NANOS = 2 * Scheduler.MILLIS;

  private static final int MAX_SLICE_BYTES = 40 << 10;

  private final PathMeter meter;
  private double bulkRate = FIRST_BULK_RATE;
  private double redundancyShare = 1;
  private boolean overloaded;
  private double capacity = Double.POSITIVE_INFINITY;
  private double probingGrowth = MIN_GROWTH;
  private long nextSliceNanos;
  private long nextUrgentNanos;
  private long fullUntilNanos;
  private long lastCutNanos;
  private long provenUntilNanos;
  private long hurriedProofNanos;
  private long overflowedNanos;
  private double provenCapacity;
  private double carriedRate;
  private long hurriedUntilNanos;
  private long previousQueueNanos;
  private int bloatedIntervals;

  // What was sent in the meter's current interval.
  private long pacedBytes;
  private long redundantBytes;
  private boolean pacedLive;

  SitePath(long nowNanos) {
    meter = new PathMeter(nowNanos);
    nextSliceNanos = nowNanos;
    nextUrgentNanos = nowNanos;
    fullUntilNanos = nowNanos;
    lastCutNanos = nowNanos;
    provenUntilNanos = nowNanos;
    overflowedNanos = nowNanos - FRESH_PROOF_NANOS;
    hurriedUntilNanos = nowNanos;
  }

  /** About a millisecond's worth of bulk. */
  synchronized int sliceBytes() {
    return Math.clamp((long) bulkRate / 1000, Shard.MAX_PAYLOAD_BYTES, MAX_SLICE_BYTES);
  }

  /**
   * Books a turn on the link for a slice, and returns how long to wait for it. Only bulk waits for
   * the turns that bulk has booked, on this connection or any other.
   */
  synchronized long reserve(long nowNanos, int bytes, Lane lane) {
    long turnNanos = (long) (bytes / bulkRate * Scheduler.SECONDS);
    long waitNanos = Math.max(nextSliceNanos - nowNanos, -CATCH_UP_NANOS);
    nextSliceNanos = nowNanos + waitNanos + turnNanos;
    if (lane != Lane.BULK) {
      waitNanos = Math.max(nextUrgentNanos - nowNanos, -CATCH_UP_NANOS);
      nextUrgentNanos = nowNanos + waitNanos + turnNanos;
    }
    pacedBytes += bytes;
    pacedLive |= lane == Lane.LIVE;
    return Math.max(waitNanos, 0);
  }

  synchronized void countRedundancy(int bytes) {
    redundantBytes += bytes;
  }

  synchronized void observe(long nowNanos, PathMeter.Sample sample) {
    PathMeter.Interval interval = meter.add(nowNanos, sample);
    if (interval == null) {
      return;
    }
    double fading = Math.pow(0.5, (double) interval.nanos() / CARRIED_HALF_LIFE_NANOS);
    carriedRate = Math.max(meter.usualDeliveryRate(), carriedRate * fading);
    bloatedIntervals = interval.queueNanos() > BLOATED_QUEUE_NANOS ? bloatedIntervals + 1 : 0;
    boolean isTrickle = meter.usualSendRate() < TRICKLE_RATE;
    if (!isTrickle
        && (interval.overflowing()
            || interval.lossy()
            || bloatedIntervals >= INTERVALS_TO_PROVE_BLOAT)) {
      onOverflow(nowNanos);
    }
    // Until then, what is measured was sent before the last cut.
    long cutShowsNanos = lastCutNanos + meter.roundTripNanos() + 2 * PathMeter.INTERVAL_NANOS;
    boolean draining = interval.queueNanos() < previousQueueNanos - Scheduler.MILLIS;
    if (nowNanos - cutShowsNanos >= 0) {
      long allowedNanos = isHurried(nowNanos) ? HURRIED_QUEUE_NANOS : QUEUE_NANOS;
      // Without a proof, only loss or a longer queue will show whether the old cuts are still due.
      boolean recovers = !isProven(nowNanos) && (bulkRate < FIRST_BULK_RATE || redundancyShare < 1);
      if (recovers || (!interval.lossy() && interval.queueNanos() < allowedNanos)) {
        grow(nowNanos, interval);
      } else if (!draining && !isTrickle) {
        cut(nowNanos, interval);
      }
    }
    previousQueueNanos = interval.queueNanos();
    pacedBytes = 0;
    redundantBytes = 0;
    pacedLive = false;
  }

  private void onOverflow(long nowNanos) {
    if (!isProven(nowNanos)) {
      boolean isAgain = nowNanos - provenUntilNanos < PROOF_MEMORY_NANOS;
      hurriedProofNanos =
          Math.clamp(
              isAgain ? 2 * hurriedProofNanos : 0, FIRST_HURRIED_PROOF_NANOS, PROOF_MEMORY_NANOS);
    }
    provenUntilNanos = nowNanos + (wantsHurry(nowNanos) ? hurriedProofNanos : PROOF_MEMORY_NANOS);
    overflowedNanos = nowNanos;
  }

  private void grow(long nowNanos, PathMeter.Interval interval) {
    overloaded = false;
    double rate = meter.usualSendRate();
    boolean shareMayGrow = redundancyShare < 1 && !pacedLive;
    boolean bulkMayGrow =
        interval.perSecond(pacedBytes) > bulkRate * PACE_IN_USE
            && (!shareMayGrow || bulkRate < rate * BULK_SHARE_OF_FULL_LINK);
    long roundNanos = Math.max(meter.roundTripNanos(), PathMeter.INTERVAL_NANOS);
    double rounds = Math.min(1, (double) interval.nanos() / roundNanos);
    double room = capacity * USE_OF_CAPACITY / rate - 1;
    double step =
        Math.clamp(
                room / 3,
                isHurried(nowNanos) ? Math.max(probingGrowth, MAX_GROWTH / 2) : probingGrowth,
                MAX_GROWTH)
            * rounds;
    if (shareMayGrow) {
      double rise = step * rate / Math.max(interval.perSecond(redundantBytes), 1);
      redundancyShare = Math.min(1, redundancyShare * (1 + Math.min(rise, rounds)));
    }
    if (bulkMayGrow) {
      bulkRate = Math.min(MAX_BULK_RATE, bulkRate + step * Math.min(rate, 2 * bulkRate));
    }
    if (shareMayGrow || bulkMayGrow) {
      boolean outgrown = meter.usualDeliveryRate() > capacity * WELL_PAST_CAPACITY;
      double roundsToDouble =
          isProven(nowNanos) ? ROUNDS_TO_DOUBLE_PROBING : ROUNDS_TO_DOUBLE_UNPROVEN;
      double faster = probingGrowth * Math.pow(2, outgrown ? rounds : rounds / roundsToDouble);
      probingGrowth = Math.min(MAX_GROWTH, faster);
    }
  }

  private void cut(long nowNanos, PathMeter.Interval interval) {
    boolean proven = isProven(nowNanos);
    boolean severe = proven && (interval.lossy() || interval.queueNanos() > LONG_QUEUE_NANOS);
    if (!severe && (pacedBytes == 0 || (!proven && bulkRate <= FIRST_BULK_RATE))) {
      return;
    }
    double rate = Math.max(meter.usualSendRate(), interval.perSecond(pacedBytes));
    double delivered = Math.max(interval.deliveryRate(), meter.usualDeliveryRate());
    capacity = Math.max(delivered, rate * DEEPEST_CUT);
    if (wantsHurry(nowNanos)
        ? overflowedNanos - lastCutNanos > 0
        : nowNanos - overflowedNanos < FRESH_PROOF_NANOS) {
      provenCapacity = capacity;
    } else if (proven) {
      capacity = Math.max(capacity, provenCapacity);
    }
    double excess = rate - capacity * USE_OF_CAPACITY;
    if (excess <= 0) {
      // The queue is the echo of one large message.
      return;
    }
    if (pacedBytes > 0) {
      double least = Math.max(MIN_BULK_RATE, capacity * BULK_SHARE_OF_FULL_LINK);
      double before = Math.clamp(interval.perSecond(pacedBytes), bulkRate / 2, bulkRate);
      bulkRate = Math.min(before, Math.max(least, before - excess));
      bulkRate = Math.max(proven ? MIN_BULK_RATE : FIRST_BULK_RATE, bulkRate);
      excess -= before - bulkRate;
      // A pause drains the queue.
      long pauseNanos = Math.min(interval.queueNanos(), meter.roundTripNanos() / 2);
      nextSliceNanos += pauseNanos;
      nextUrgentNanos += pauseNanos;
    }
    if (severe && excess > 0 && !pacedLive) {
      cutRedundancy(excess, interval.perSecond(redundantBytes));
    }
    if (proven) {
      fullUntilNanos = nowNanos + FULL_MEMORY_NANOS;
    }
    probingGrowth = MIN_GROWTH;
    lastCutNanos = nowNanos;
  }

  /** Whether the link has lately made this node send less, or holds the log back now. */
  synchronized boolean isFull(long nowNanos) {
    return fullUntilNanos - nowNanos > 0 || (pacedLive && isProven(nowNanos));
  }

  /** The most that has come through, fading with time. */
  synchronized double carriedBytesPerSecond() {
    return carriedRate;
  }

  synchronized void hurry(long nowNanos) {
    // Caches that die or start lose packets too, just before their site is known to be cold.
    if (provenUntilNanos - overflowedNanos > hurriedProofNanos) {
      provenUntilNanos = overflowedNanos + hurriedProofNanos;
    }
    hurriedUntilNanos = nowNanos + HURRY_NANOS;
  }

  private boolean isHurried(long nowNanos) {
    return wantsHurry(nowNanos) && !isProven(nowNanos);
  }

  private boolean wantsHurry(long nowNanos) {
    return hurriedUntilNanos - nowNanos > 0;
  }

  private boolean isProven(long nowNanos) {
    return provenUntilNanos - nowNanos > 0;
  }

  private void cutRedundancy(double excess, double redundantRate) {
    if (redundancyShare > MIN_REDUNDANCY_SHARE) {
      double kept = Math.max(DEEPEST_CUT / 2, 1 - excess / Math.max(redundantRate, 1));
      redundancyShare = Math.max(MIN_REDUNDANCY_SHARE, redundancyShare * kept);
    } else if (excess > redundantRate) {
      overloaded = true;
      bulkRate = Math.max(MIN_BULK_RATE, capacity * DEEPEST_CUT);
    }
  }

  public synchronized long roundTripNanos() {
    return meter.roundTripNanos();
  }

  public synchronized double loss() {
    return meter.loss();
  }

  synchronized boolean losesBursts(long nowNanos) {
    return meter.losesBursts(nowNanos);
  }

  public synchronized double bulkBytesPerSecond() {
    return bulkRate;
  }

  /** From just above 0 to 1: how much of the wanted redundancy the link has room for. */
  public synchronized double redundancyShare() {
    return redundancyShare;
  }

  /** Whether the link is too small for the live lane, even with the least redundancy. */
  synchronized boolean isOverloaded() {
    return overloaded;
  }

  /** Publishes what is known of this path. */
  void publish(String site, Metrics metrics) {
    metrics.gauge(
        "tidemark_link_round_trip_seconds",
        "Round trip to another site",
        () -> (double) roundTripNanos() / Scheduler.SECONDS,
        "peer_site",
        site);
    metrics.gauge(
        "tidemark_link_loss_ratio",
        "Share of the packets sent to another site that were lost lately",
        this::loss,
        "peer_site",
        site);
    metrics.gauge(
        "tidemark_link_bulk_bytes_per_second",
        "The pace allowed to bulk transfers to another site",
        this::bulkBytesPerSecond,
        "peer_site",
        site);
    metrics.gauge(
        "tidemark_link_redundancy_ratio",
        "Share of the wanted redundancy that the link to another site has room for",
        this::redundancyShare,
        "peer_site",
        site);
  }
}
