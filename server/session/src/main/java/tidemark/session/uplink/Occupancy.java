package tidemark.session.uplink;

import java.util.concurrent.atomic.AtomicInteger;
import tidemark.core.Scheduler;

/**
 * How many of a login's connections to this node wait for PostgreSQL. Each is held for a round
 * trip, so reads that fall back could fill the application's pool. A quarter of it is kept from
 * them, for writes and for the reads that the site can answer. Safe for any thread.
 */
final class Occupancy {
  /** So few are never refused for their number. */
  private static final int FEW = 16;

  private final AtomicInteger away = new AtomicInteger();
  private final AtomicInteger fallingBack = new AtomicInteger();
  private volatile long answeredNanos = -Scheduler.SECONDS;

  void onAnswered(long nanos) {
    // Every loop's reads come here, so it is seldom written.
    if (nanos - answeredNanos > 100 * Scheduler.MILLIS) {
      answeredNanos = nanos;
    }
  }

  void count(boolean fallsBack, int change) {
    away.addAndGet(change);
    if (fallsBack) {
      fallingBack.addAndGet(change);
    }
  }

  boolean hasAnswers(long nowNanos) {
    return nowNanos - answeredNanos <= Scheduler.SECONDS;
  }

  /** Whether one more would leave too few of so many. */
  boolean isCrowded(boolean byFallbacks, int connections) {
    return (byFallbacks ? fallingBack : away).get() >= FEW && away.get() >= connections * 3 / 4;
  }
}
