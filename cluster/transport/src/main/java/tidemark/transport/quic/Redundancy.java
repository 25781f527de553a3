package tidemark.transport.quic;

import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;

/** How many spares a parcel needs on a link that loses packets independently. */
final class Redundancy {
  /**
   * A lost log frame holds up a round trip's worth of frames. At 667 frames a second and 250 ms,
   * this share of them stalls the log for 0.05% of the time.
   */
  private static final double TOLERATED_LIVE_LOSS = 3e-6;

  /**
   * A lost request delays only itself. With its reply, this keeps loss out of the 99.9th
   * percentile.
   */
  private static final double TOLERATED_REQUEST_LOSS = 3e-4;

  private static final double TOLERATED_PERIODIC_LOSS = 0.025;

  /** No measurement proves that a link is better than this. */
  private static final double LEAST_LOSS = 0.001;

  private static final long GATHER_UNIT_NANOS = 2 * Scheduler.MILLIS;
  private static final long MAX_GATHER_NANOS = 40 * Scheduler.MILLIS;

  private Redundancy() {}

  /**
   * How long to gather live messages into one parcel. A parcel's spares grow far slower than its
   * size, so their cost falls about as the share does, and the messages stay as safe.
   */
  static long gatherNanos(double redundancyShare) {
    return Math.min(MAX_GATHER_NANOS, (long) (GATHER_UNIT_NANOS * (1 / redundancyShare - 1)));
  }

  static int spares(Lane lane, int dataShards, double measuredLoss) {
    double tolerated =
        switch (lane) {
          case LIVE -> TOLERATED_LIVE_LOSS;
          case PERIODIC -> TOLERATED_PERIODIC_LOSS;
          default -> TOLERATED_REQUEST_LOSS;
        };
    double loss = Math.clamp(measuredLoss, LEAST_LOSS, PathMeter.CONGESTIVE_LOSS);
    // The negative binomial: the chance that exactly this many spares are needed.
    double exactly = Math.pow(1 - loss, dataShards);
    double failure = 1 - exactly;
    int spares = 0;
    while (failure > tolerated && dataShards + spares < ReedSolomon.MAX_SHARDS) {
      exactly *= loss * (dataShards + spares) / (spares + 1);
      failure -= exactly;
      spares++;
    }
    return spares;
  }
}
