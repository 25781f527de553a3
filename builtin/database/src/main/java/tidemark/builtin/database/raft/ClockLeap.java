package tidemark.builtin.database.raft;

import java.util.concurrent.atomic.AtomicLong;
import tidemark.core.Scheduler;

/**
 * Notices that the wall clock has gained on elapsed time, as when a machine has been resumed from a
 * snapshot of its memory. Any thread may ask.
 */
public final class ClockLeap {
  private static final long LEAP_MICROS = 5_000_000;

  private final Scheduler clocks;

  /** The least that it has been, or else a clock that was once set back would hide a leap. */
  private final AtomicLong leadMicros = new AtomicLong(Long.MAX_VALUE);

  public ClockLeap(Scheduler clocks) {
    this.clocks = clocks;
    hasHappened();
  }

  /** The clocks are read in orders in which a thread that is held up sees too little. */
  public boolean hasHappened() {
    long wallMicros = clocks.wallMicros();
    long elapsedMicros = clocks.nowNanos() / 1_000;
    long least = leadMicros.accumulateAndGet(clocks.wallMicros() - elapsedMicros, Math::min);
    return wallMicros - elapsedMicros - least > LEAP_MICROS;
  }
}
