package tidemark.cache.read;

import tidemark.core.Scheduler;

/**
 * Tells when the node's thread has more work than it can do. Its queue is in the sockets, where it
 * cannot be counted, so the sign is a timer that keeps firing late. One pause does not count.
 */
final class Backlog {
  private static final long PROBE_NANOS = 10 * Scheduler.MILLIS;

  /** A timer that is later than this has waited behind a queue. */
  private static final long LATE_NANOS = 10 * Scheduler.MILLIS;

  /** The queue of a node that is getting its rows will soon go, so a read does well to wait. */
  private static final long WARMING_LATE_NANOS = Scheduler.SECONDS;

  /** Late timers in a row, and the time that they must span, for a queue to be a standing one. */
  private static final int STANDING_PROBES = 2;

  private static final long STANDING_NANOS = 500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private boolean probing;
  private long dueNanos;
  private long timelyNanos;
  private int lateProbes;

  Backlog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Whether work that can be refused should be. Each turn of an overloaded thread takes some on
   * before this says no, so that turns stay short and the node goes on warming.
   */
  boolean isTooLong(boolean isWarming) {
    long nowNanos = scheduler.nowNanos();
    if (!probing) {
      timelyNanos = nowNanos;
      probe(nowNanos);
    }
    return lateProbes >= STANDING_PROBES
        && nowNanos - timelyNanos > STANDING_NANOS
        && nowNanos - dueNanos > (isWarming ? WARMING_LATE_NANOS : LATE_NANOS);
  }

  private void probe(long nowNanos) {
    probing = true;
    dueNanos = nowNanos + PROBE_NANOS;
    scheduler.schedule(PROBE_NANOS, this::onProbe);
  }

  private void onProbe() {
    long nowNanos = scheduler.nowNanos();
    if (nowNanos - dueNanos > LATE_NANOS) {
      lateProbes++;
      probe(nowNanos);
    } else {
      lateProbes = 0;
      probing = false;
    }
  }
}
