package tidemark.store.raft;

import tidemark.core.Scheduler;

/**
 * Notices that the wall clock has gained on elapsed time, as when a machine has been resumed from a
 * snapshot of its memory. Any thread may ask.
 */
public final class ClockLeap {
  private static final long LEAP_MICROS = 5_000_000;

  private final Scheduler clocks;
  private final long leadMicros;

  /** The clocks are read in orders in which a thread that is held up sees too little. */
  public ClockLeap(Scheduler clocks) {
    this.clocks = clocks;
    long elapsedMicros = clocks.nowNanos() / 1_000;
    leadMicros = clocks.wallMicros() - elapsedMicros;
  }

  public boolean hasHappened() {
    long wallMicros = clocks.wallMicros();
    return wallMicros - clocks.nowNanos() / 1_000 - leadMicros > LEAP_MICROS;
  }
}
