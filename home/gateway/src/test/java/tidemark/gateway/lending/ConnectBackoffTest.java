package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;

class ConnectBackoffTest {
  private long nowNanos = Scheduler.SECONDS;
  private final ConnectBackoff backoff = new ConnectBackoff(() -> nowNanos);

  @Test
  void aServerThatHasJustComeBackGetsOneCallAtATimeWithPauses() {
    backoff.onNoPrimary("it is starting up");
    for (int i = 0; i < 7; i++) {
      backoff.onPrimaryAnswered();
      assertTrue(backoff.isEasing(0));
      nowNanos += 100 * Scheduler.MILLIS;
      assertFalse(backoff.isEasing(0));
      assertTrue(backoff.isEasing(1));
    }
    nowNanos += Scheduler.SECONDS;
    backoff.onPrimaryAnswered();
    assertFalse(backoff.isEasing(7));
  }

  @Test
  void aServerThatWasNeverAwayIsNotSpared() {
    backoff.onPrimaryAnswered();
    assertFalse(backoff.isEasing(7));
  }
}
