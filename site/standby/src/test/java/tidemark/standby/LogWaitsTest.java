package tidemark.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

class LogWaitsTest {
  private final LogWaits waits = new LogWaits();
  private long nowNanos;

  @Test
  void aDelayIsSuggestedOnlyWhileTheWaitIsMostOfTheTime() {
    assertEquals(40, afterReadsOf(15));
    assertEquals(0, afterReadsOf(100));
    assertEquals(40, afterReadsOf(15));
    assertEquals(0, waits.suggestedDelayMillis(nowNanos + 61 * Scheduler.SECONDS));
  }

  private long afterReadsOf(long millis) {
    for (int i = 0; i < 100; i++) {
      nowNanos += 100 * Scheduler.MILLIS;
      waits.onWait(12 * Scheduler.MILLIS, i % 50 == 0 ? 900_000 : 32_000);
      waits.onRead(millis * Scheduler.MILLIS, nowNanos);
    }
    return waits.suggestedDelayMillis(nowNanos);
  }
}
