package tidemark.home;

import tidemark.core.Scheduler;

/** Finds how long work waits for a scheduler's thread, for as long as someone keeps asking. */
final class ThreadDelay {
  private static final long PERIOD_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private boolean isProbing;
  private long probedNanos;
  private long delayNanos;

  ThreadDelay(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  long nanos() {
    long nowNanos = scheduler.nowNanos();
    if (!isProbing && nowNanos - probedNanos >= PERIOD_NANOS) {
      isProbing = true;
      probedNanos = nowNanos;
      scheduler.schedule(
          0,
          () -> {
            isProbing = false;
            delayNanos = scheduler.nowNanos() - nowNanos;
          });
    }
    return Math.max(delayNanos, isProbing ? nowNanos - probedNanos : 0);
  }
}
