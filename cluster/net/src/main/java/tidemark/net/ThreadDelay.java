package tidemark.net;

import tidemark.core.Scheduler;

/**
 * Tells how long work waits for a scheduler's thread, for as long as someone keeps asking. Its
 * queue is in the sockets, where it cannot be counted, so the sign is a timer that fires late.
 */
public final class ThreadDelay {
  private static final long PROBE_NANOS = 10 * Scheduler.MILLIS;

  /** A timer that is later than this has waited behind a queue. */
  public static final long LATE_NANOS = 10 * Scheduler.MILLIS;

  /** Late timers in a row, and the time that they must span, for a queue to be a standing one. */
  private static final int STANDING_PROBES = 2;

  private static final long STANDING_NANOS = 500 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private boolean probing;
  private long dueNanos;
  private long timelyNanos;
  private long lastNanos;
  private int lateProbes;

  public ThreadDelay(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long nanos() {
    return Math.max(overdueNanos(), lastNanos);
  }

  /**
   * Whether a queue stands, and this turn of the thread is late by so much. Each turn thus takes
   * some work on before this says so. One pause does not count.
   */
  public boolean isStandingBeyond(long nanos) {
    return overdueNanos() > nanos
        && lateProbes >= STANDING_PROBES
        && scheduler.nowNanos() - timelyNanos > STANDING_NANOS;
  }

  private long overdueNanos() {
    long nowNanos = scheduler.nowNanos();
    if (!probing) {
      timelyNanos = nowNanos;
      probe(nowNanos);
    }
    return nowNanos - dueNanos;
  }

  private void probe(long nowNanos) {
    probing = true;
    dueNanos = nowNanos + PROBE_NANOS;
    scheduler.schedule(PROBE_NANOS, this::onProbe);
  }

  private void onProbe() {
    long nowNanos = scheduler.nowNanos();
    lastNanos = nowNanos - dueNanos;
    if (lastNanos > LATE_NANOS) {
      lateProbes++;
      probe(nowNanos);
    } else {
      lateProbes = 0;
      probing = false;
    }
  }
}
