package tidemark.frontend.session;

import java.util.function.LongSupplier;
import tidemark.core.Scheduler;

/**
 * How long the current statement has been waiting. Its requests (a catalog, the read or the write,
 * a second try) share one allowance of time, so each is told what those before it have used.
 */
final class WaitClock {
  /** A request that follows a long one still gets time for a round trip. */
  private static final long MAX_REPORTED_NANOS = 4 * Scheduler.SECONDS;

  private final LongSupplier nanoTime;
  private boolean running;
  private long startNanos;

  WaitClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Called only when something has to be waited for, so a hit never reads the clock. */
  void start() {
    if (!running) {
      running = true;
      startNanos = nanoTime.getAsLong();
    }
  }

  void reset() {
    running = false;
  }

  long waitedNanos() {
    return running ? Math.min(nanoTime.getAsLong() - startNanos, MAX_REPORTED_NANOS) : 0;
  }
}
