package tidemark.home;

import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.net.Ration;

/**
 * Finds how many reads a second each site may send, from how long work waits for the replica's own
 * thread. That thread spends about as much on a refusal as on a cheap read, so its excess has to be
 * refused in the sites.
 *
 * <p>While a queue stands, the rate at which reads are handled is the thread's capacity. The sites
 * are then allowed less than that, the more so the longer the queue, and share it fairly. Once the
 * queue has gone the allowance creeps up, and it lapses when the sites no longer want it all.
 */
final class SiteRate {
  private static final long PROBE_NANOS = 10 * Scheduler.MILLIS;
  private static final long PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final long TARGET_DELAY_NANOS = 50 * Scheduler.MILLIS;

  /** A queue that goes sooner may be a burst or a pause. */
  private static final long STANDING_NANOS = 200 * Scheduler.MILLIS;

  private static final double SHARE_AT_FIRST = 0.95;
  private static final double LEAST_SHARE = 0.5;
  private static final double SHARE_LOST_PER_SECOND_OF_DELAY = 1.5;
  private static final double GROWTH_PER_PERIOD = 1.01;

  /** So few reads are not the cause of any queue. */
  private static final int LEAST_PER_SECOND = 500;

  private final Scheduler scheduler;
  private final int ceiling;
  private final Supplier<long[]> wishes;
  private int perSecond;

  /** For all sites together; infinite while there is no need of a limit. */
  private double allowed = Double.POSITIVE_INFINITY;

  private double capacity;
  private int handled;
  private long periodStartNanos;
  private long lateSinceNanos;
  private boolean isProbing;
  private long probedNanos;
  private long probeDelayNanos;

  /** The wishes are the reads a second that each site would like to send. */
  SiteRate(Scheduler scheduler, int ceiling, Supplier<long[]> wishes) {
    this.scheduler = scheduler;
    this.ceiling = ceiling;
    this.wishes = wishes;
    this.perSecond = ceiling;
  }

  int perSecond() {
    return perSecond;
  }

  /** For each read that a site has sent, be it taken on or not. */
  void onRead() {
    long nowNanos = scheduler.nowNanos();
    handled++;
    if (!isProbing && nowNanos - probedNanos >= PROBE_NANOS) {
      probe(nowNanos);
    }
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      adjust(nowNanos, Math.max(probeDelayNanos, isProbing ? nowNanos - probedNanos : 0));
      periodStartNanos = nowNanos;
      handled = 0;
    }
  }

  private void probe(long nowNanos) {
    isProbing = true;
    probedNanos = nowNanos;
    scheduler.schedule(
        0,
        () -> {
          isProbing = false;
          probeDelayNanos = scheduler.nowNanos() - nowNanos;
        });
  }

  private void adjust(long nowNanos, long delayNanos) {
    if (delayNanos < TARGET_DELAY_NANOS) {
      allowed =
          capacity > 0 && Double.isFinite(allowed)
              ? SHARE_AT_FIRST * capacity
              : GROWTH_PER_PERIOD * allowed;
      lateSinceNanos = 0;
      capacity = 0;
    } else {
      lateSinceNanos = lateSinceNanos == 0 ? nowNanos : lateSinceNanos;
      capacity =
          Math.max(capacity, (double) handled * Scheduler.SECONDS / (nowNanos - periodStartNanos));
      if (nowNanos - lateSinceNanos >= STANDING_NANOS) {
        double lost = SHARE_LOST_PER_SECOND_OF_DELAY * delayNanos / Scheduler.SECONDS;
        allowed = capacity * Math.max(LEAST_SHARE, SHARE_AT_FIRST - lost);
      }
    }
    long level =
        Double.isFinite(allowed)
            ? Ration.fairLevel(wishes.get(), (long) allowed)
            : Ration.UNLIMITED;
    if (level == Ration.UNLIMITED && lateSinceNanos == 0) {
      allowed = Double.POSITIVE_INFINITY;
    }
    perSecond =
        level == Ration.UNLIMITED
            ? ceiling
            : (int) Math.min(ceiling, Math.max(LEAST_PER_SECOND, level));
  }
}
