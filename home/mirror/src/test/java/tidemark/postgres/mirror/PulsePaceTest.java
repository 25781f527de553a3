package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;

import org.junit.jupiter.api.Test;

class PulsePaceTest {
  private final PulsePace pace = new PulsePace();

  @Test
  void heartbeatsAreSpacedOutForAsLongAsTheirGlancesAreCostly() {
    assertEquals(2 * MILLIS, periodAfter(100, MILLIS / 2));
    assertEquals(50 * MILLIS, periodAfter(100, 6 * MILLIS));
    assertEquals(250 * MILLIS, periodAfter(100, 400 * MILLIS));
    assertEquals(2 * MILLIS, periodAfter(1, MILLIS / 2));
  }

  @Test
  void aFewThatWaitedForACoreChangeNothing() {
    assertEquals(periodAfter(100, MILLIS / 2), periodAfter(20, 100 * MILLIS));
  }

  private long periodAfter(int glances, long tookNanos) {
    for (int i = 0; i < glances; i++) {
      pace.onGlance(tookNanos);
    }
    return pace.leastPeriodNanos();
  }
}
