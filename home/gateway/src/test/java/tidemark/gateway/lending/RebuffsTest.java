package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

class RebuffsTest {
  private long nowNanos = Scheduler.SECONDS;
  private final Rebuffs rebuffs = new Rebuffs(() -> nowNanos);

  @Test
  void aServerThatHasJustComeBackGetsOneCallAtATimeWithPauses() {
    rebuffs.onNoPrimary("it is starting up");
    for (int i = 0; i < 7; i++) {
      rebuffs.onPrimaryAnswered();
      assertTrue(rebuffs.isEasing(0));
      nowNanos += 100 * Scheduler.MILLIS;
      assertFalse(rebuffs.isEasing(0));
      assertTrue(rebuffs.isEasing(1));
    }
    nowNanos += Scheduler.SECONDS;
    rebuffs.onPrimaryAnswered();
    assertFalse(rebuffs.isEasing(7));
  }

  @Test
  void aServerThatWasNeverAwayIsNotSpared() {
    rebuffs.onPrimaryAnswered();
    assertFalse(rebuffs.isEasing(7));
  }
}
