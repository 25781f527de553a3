package tidemark.protocol;

import tidemark.core.Scheduler;

/**
 * The clock by which probes age: elapsed time, plus every jump of the wall clock.
 *
 * <p>A paused virtual machine's elapsed time can stand still, and then the wall clock's jump is the
 * first sign of the pause. A wall clock that was merely set looks the same. It makes the proofs in
 * hand seem older than they are, which costs time until the next one comes. This clock errs fast.
 */
public final class ProbeClock {
  /** No proof outlives this, and a clock set by decades must not overflow the sum. */
  private static final long MAX_JUMP_MICROS = 60_000_000;

  /** A smaller jump may be the jitter between two clocks. */
  private static final long LEAP_MICROS = 20_000;

  private record Reading(long wallOffsetMicros, long jumpedNanos, long leaptNanos) {}

  private final Scheduler scheduler;
  private volatile Reading last;

  public ProbeClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    last = new Reading(wallOffsetMicros(), 0, Long.MIN_VALUE);
  }

  /** It never goes back. */
  public long nowNanos() {
    long offsetMicros = checkedOffsetMicros(last);
    long jumpedNanos = jumpedNanos(offsetMicros);
    long nowNanos = scheduler.nowNanos() + jumpedNanos;
    long leaptNanos = isLeap(last, offsetMicros) ? nowNanos : last.leaptNanos;
    last = new Reading(offsetMicros, jumpedNanos, leaptNanos);
    return nowNanos;
  }

  /**
   * What this clock read after its last leap, or the highest value if it has not been read since.
   * Elapsed time may have stood still before then. Any thread may ask.
   */
  public long leaptNanos() {
    Reading before = last;
    return isLeap(before, checkedOffsetMicros(before)) ? Long.MAX_VALUE : before.leaptNanos;
  }

  /** A thread that is descheduled between the two clocks sees a leap, but not twice. */
  private long checkedOffsetMicros(Reading before) {
    long offsetMicros = wallOffsetMicros();
    return isLeap(before, offsetMicros) ? wallOffsetMicros() : offsetMicros;
  }

  private static boolean isLeap(Reading before, long offsetMicros) {
    return Math.abs(offsetMicros - before.wallOffsetMicros) > LEAP_MICROS;
  }

  /**
   * The latest that this clock can have read at an elapsed time. It records nothing, since the
   * jitter between two clocks would add up if every read did. Any thread may ask.
   */
  public long at(long elapsedNanos) {
    return elapsedNanos + jumpedNanos(wallOffsetMicros());
  }

  /** A jump back counts too: it may hide a pause. */
  private long jumpedNanos(long offsetMicros) {
    Reading before = last;
    long jumpMicros = Math.abs(offsetMicros - before.wallOffsetMicros);
    return before.jumpedNanos + Math.min(jumpMicros, MAX_JUMP_MICROS) * 1000;
  }

  private long wallOffsetMicros() {
    return scheduler.wallMicros() - scheduler.nowNanos() / 1000;
  }
}
