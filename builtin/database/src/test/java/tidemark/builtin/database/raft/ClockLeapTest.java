package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

class ClockLeapTest implements Scheduler {
  private long wallSeconds = 10_000;

  @Test
  void aClockThatWasOnceSetBackHidesNoLaterLeap() {
    ClockLeap leap = new ClockLeap(this);
    wallSeconds -= 3600;
    assertFalse(leap.hasHappened());
    wallSeconds += 4;
    assertFalse(leap.hasHappened());
    wallSeconds += 60;
    assertTrue(leap.hasHappened());
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public long wallMicros() {
    return wallSeconds * 1_000_000;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }
}
