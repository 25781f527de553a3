package tidemark.feed;

import org.jspecify.annotations.Nullable;

/**
 * Tells a link that has choked from one that the log has outgrown. If a site falls behind a log
 * that is no heavier than it has been, the link or a machine is in trouble, as a new leader is
 * while all sites catch up at once. That mostly passes, and sooner than the site could fetch a
 * table again.
 */
final class LinkCongestion {
  private static final double GROWTH = 1.5;

  private record Onset(long nanos, double borneRate) {}

  private final long patienceNanos;
  private @Nullable Onset onset;

  LinkCongestion(long patienceNanos) {
    this.patienceNanos = patienceNanos;
  }

  /** Takes note that the site is behind, and says whether that should pass by itself. */
  boolean mayPass(LogRate rate, long nowNanos) {
    if (onset == null) {
      onset = new Onset(nowNanos, rate.peak());
    }
    return nowNanos - onset.nanos < patienceNanos && rate.recent() < GROWTH * onset.borneRate;
  }

  /** The site has caught up. */
  void end() {
    onset = null;
  }
}
