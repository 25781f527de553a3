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

  private record Reading(long wallOffsetMicros, long jumpedNanos) {}

  private final Scheduler scheduler;
  private volatile Reading last;

  public ProbeClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    last = new Reading(wallOffsetMicros(), 0);
  }

  /** It never goes back. */
  public long nowNanos() {
    long offsetMicros = wallOffsetMicros();
    last = new Reading(offsetMicros, jumpedNanos(offsetMicros));
    return scheduler.nowNanos() + last.jumpedNanos;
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
