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

  WakingClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    leadMicros = scheduler.wallMicros() - scheduler.nowNanos() / 1_000;
  }

  long nowNanos() {
    long elapsedNanos = scheduler.nowNanos();
    long leapMicros = scheduler.wallMicros() - elapsedNanos / 1_000 - leadMicros;
    leadMicros += leapMicros;
    leaptNanos += leapMicros * 1_000 > LEAST_LEAP_NANOS ? leapMicros * 1_000 : 0;
    return elapsedNanos + leaptNanos;
  }
}
