package tidemark.passthrough.tunnel;

import tidemark.core.Scheduler;

/**
 * Elapsed time that also counts a pause of the whole machine, which only the wall clock may show. A
 * wall clock that is merely set forward holds the streams up for a round trip.
 */
final class WakingClock {
  /** The two clocks are not read at the same instant. */
  private static final long LEAST_LEAP_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private long leadMicros;
  private long leaptNanos;
  private long recentLeapsNanos;
  private long lastLeapNanos;

  WakingClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    leadMicros = scheduler.wallMicros() - scheduler.nowNanos() / 1_000;
  }

  long nowNanos() {
    long elapsedNanos = scheduler.nowNanos();
    long leapMicros = scheduler.wallMicros() - elapsedNanos / 1_000 - leadMicros;
    leadMicros += leapMicros;
    if (elapsedNanos - lastLeapNanos > SiteEnd.GIVE_UP_NANOS) {
      recentLeapsNanos = 0;
    }
    if (leapMicros * 1_000 > LEAST_LEAP_NANOS) {
      leaptNanos += leapMicros * 1_000;
      recentLeapsNanos += leapMicros * 1_000;
      lastLeapNanos = elapsedNanos;
    }
    return elapsedNanos + leaptNanos;
  }

  /** Leaves out the leaps that a site may not have had time to answer with new permits. */
  long lenientNanos() {
    long nanos = nowNanos();
    return nanos - recentLeapsNanos;
  }
}
