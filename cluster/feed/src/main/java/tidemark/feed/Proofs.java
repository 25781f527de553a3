package tidemark.feed;

import java.util.Arrays;
import java.util.UUID;
import tidemark.origin.TimestampRanges;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeTime;

/**
 * Home's recent answers to one cache, oldest first. It never changes, so any thread may read it.
 *
 * @param sentNanos when each probe was sent, by the probe clock
 * @param wallMicros when each arrived, by home's wall clock
 * @param heardNanos when the newest answer came, in plain elapsed time
 * @param leftNanos when each probe was sent, in plain elapsed time
 */
record Proofs(
    UUID history,
    long[] sentNanos,
    long[] closedTs,
    long[] wallMicros,
    long heardNanos,
    long[] leftNanos) {
  static final Proofs NONE =
      new Proofs(Floor.NO_HISTORY, new long[0], new long[0], new long[0], 0, new long[0]);

  /** The part of a bound that is held back, in case this clock runs slow. */
  private static final int MARGIN_DIVISOR = 64;

  /** The answer to the oldest probe sent within the bound. */
  long floor(long arrivalNanos, long maxStalenessNanos) {
    long boundNanos = arrivalNanos - (maxStalenessNanos - maxStalenessNanos / MARGIN_DIVISOR);
    int at = Arrays.binarySearch(sentNanos, boundNanos + 1);
    at = at < 0 ? -at - 1 : at;
    return at == closedTs.length ? Feed.UNPROVED : closedTs[at];
  }

  /** The newest answer, or 0. */
  long newestTs() {
    return closedTs.length == 0 ? 0 : closedTs[closedTs.length - 1];
  }

  /** Whether there are answers, and all are to probes from before a time of the probe clock. */
  boolean predate(long probeNanos) {
    return sentNanos.length > 0 && sentNanos[sentNanos.length - 1] < probeNanos;
  }

  /** Since the newest answered probe was sent, by the probe clock; NaN if there is none. */
  double ageSeconds(long probeNanos) {
    return sentNanos.length == 0
        ? Double.NaN
        : (probeNanos - sentNanos[sentNanos.length - 1]) / 1e9;
  }

  long silenceNanos(long elapsedNanos) {
    return closedTs.length == 0 ? Long.MAX_VALUE / 2 : elapsedNanos - heardNanos;
  }

  long homeMicros(long elapsedNanos) {
    return closedTs.length == 0 ? 0 : newestTs() + (elapsedNanos - heardNanos) / 1000;
  }

  /**
   * Home's time when a message that is sent now can first arrive, going by the quickest probe. So
   * it is after every write that has been confirmed, and an answer that is late does not move it.
   *
   * @param leaptNanos by the probe clock; earlier probes are left out
   */
  long arrivalMicros(long elapsedNanos, long leaptNanos) {
    long provedMicros = homeMicros(elapsedNanos);
    long earliest = Long.MAX_VALUE;
    for (int at = 0; at < closedTs.length; at++) {
      long arrivedTs = TimestampRanges.at(wallMicros[at], closedTs[at]);
      long micros = Math.max(closedTs[at], arrivedTs) + (elapsedNanos - leftNanos[at]) / 1000;
      // One that gives less is from before a clock jumped.
      if (micros >= provedMicros && sentNanos[at] >= leaptNanos) {
        earliest = Math.min(earliest, micros);
      }
    }
    int newest = closedTs.length - 1;
    long byWall = newest < 0 ? 0 : wallMicros[newest] + (elapsedNanos - leftNanos[newest]) / 1000;
    return new HomeTime(earliest == Long.MAX_VALUE ? provedMicros : earliest, byWall).nowMicros();
  }

  /** As {@link #homeMicros}, where timestamps are not times. */
  long homeWallMicros(long elapsedNanos) {
    return closedTs.length == 0
        ? 0
        : wallMicros[closedTs.length - 1] + (elapsedNanos - heardNanos) / 1000;
  }

  /** The last time at home at which nothing after a timestamp had closed, as far as is known. */
  long homeWallMicrosAt(long ts) {
    int at = closedTs.length - 1;
    while (at > 0 && closedTs[at] > ts) {
      at--;
    }
    return at < 0 ? 0 : wallMicros[at];
  }
}
