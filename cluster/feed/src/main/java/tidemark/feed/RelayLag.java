package tidemark.feed;

import tidemark.core.Scheduler;

/**
 * Tells from a relay's probes whether it is behind the log and not catching up. One lost frame is
 * made up for within a round trip, and after a cut a relay gains quickly, so neither counts.
 */
final class RelayLag {
  /** Lag beyond the least, which is the distance, that is not worth watching. */
  private static final long USUAL_NANOS = 150 * Scheduler.MILLIS;

  /** A relay that is behind from its first probe has a least lag that is not its distance. */
  private static final long MAX_DISTANCE_NANOS = 500 * Scheduler.MILLIS;

  private static final long MIN_WATCH_NANOS = 200 * Scheduler.MILLIS;
  private static final long SILENCE_NANOS = 500 * Scheduler.MILLIS;
  private static final long GRACE_NANOS = Scheduler.SECONDS;

  /** The part of the time watched by which its lag must shrink. */
  private static final double LEAST_GAIN = 0.2;

  private String relay = "";
  private long distanceNanos = MAX_DISTANCE_NANOS;
  private long heardNanos;
  private long lastLagNanos;
  private long graceUntilNanos;
  private long watchedSinceNanos;

  /** The lag when the watch began; 0 while there is none. */
  private long watchedLagNanos;

  /**
   * Takes a probe, and says whether it ends a watch in which the relay did not gain.
   *
   * @param lagNanos the age of the oldest frame that the relay lacked
   */
  boolean isStuck(String from, long lagNanos, long nowNanos) {
    if (nowNanos - heardNanos > SILENCE_NANOS) {
      relay = from;
      graceUntilNanos = nowNanos + GRACE_NANOS;
    } else if (!from.equals(relay)) {
      return false;
    }
    heardNanos = nowNanos;
    lastLagNanos = lagNanos;
    if (lagNanos > 0) {
      distanceNanos = Math.min(distanceNanos, lagNanos);
    }
    if (!isBehind() || nowNanos < graceUntilNanos) {
      watchedLagNanos = 0;
      return false;
    }
    long watchedNanos = nowNanos - watchedSinceNanos;
    if (watchedLagNanos != 0 && watchedNanos < MIN_WATCH_NANOS + 3 * distanceNanos / 2) {
      return false;
    }
    boolean stuck =
        watchedLagNanos != 0
            && (double) (watchedLagNanos - lagNanos) < LEAST_GAIN * (double) watchedNanos;
    watchedSinceNanos = nowNanos;
    watchedLagNanos = lagNanos;
    return stuck;
  }

  /** As of the last probe. */
  boolean isBehind() {
    return lastLagNanos >= distanceNanos + USUAL_NANOS;
  }
}
