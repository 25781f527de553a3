package tidemark.builtin.session;

import java.util.function.LongSupplier;
import tidemark.core.Promises;

/**
 * How long the current statement has been waiting. Its requests (a catalog, the read or the write,
 * a second try) share one allowance of time, so each is told what those before it have used.
 *
 * <p>The time that it spent in a pipeline, behind statements that waited for home in vain, counts
 * too. The time behind those that home answered does not, so a pipeline may be of any length.
 */
final class WaitClock {
  /** All that a backend allows. */
  private static final long MAX_REPORTED_NANOS = Promises.LAST_WAIT_NANOS;

  private final LongSupplier nanoTime;
  private boolean running;
  private long startNanos;

  /** Whether the statement was queued when another gave up, and from when to when it sat so. */
  private boolean isOverdue;

  private long overdueSinceNanos;
  private long gaveUpNanos;

  WaitClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  long nowNanos() {
    return nanoTime.getAsLong();
  }

  /** Called only when something has to be waited for, so a hit never reads the clock. */
  void start() {
    if (!running) {
      running = true;
      startNanos = nowNanos();
    }
  }

  void reset() {
    running = false;
  }

  /** The statement has failed for want of home. */
  void onGivingUp() {
    gaveUpNanos = nowNanos();
    if (!isOverdue) {
      isOverdue = true;
      overdueSinceNanos = running ? startNanos : gaveUpNanos;
    }
  }

  void onTurnOf(long arrivalNanos) {
    if (isOverdue && arrivalNanos - overdueSinceNanos > 0) {
      isOverdue = arrivalNanos - gaveUpNanos < 0;
      overdueSinceNanos = arrivalNanos;
    }
  }

  /** Home has answered, or the client has sent something new. */
  void forgive() {
    isOverdue = false;
  }

  /** An answer that lay ready before its turn does not show that home is back. */
  void forgiveIfWaiting() {
    isOverdue &= !running;
  }

  /** What a statement further back in the pipeline has used. */
  long overdueNanos() {
    return isOverdue ? since(overdueSinceNanos) : 0;
  }

  long waitedNanos() {
    return running && !isOverdue ? since(startNanos) : overdueNanos();
  }

  private long since(long nanos) {
    return Math.min(nowNanos() - nanos, MAX_REPORTED_NANOS);
  }
}
