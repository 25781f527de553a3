package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.gateway.lending.LockWaits.Verdict;
import tidemark.gateway.lending.LockWaits.Wait;

class LockWaitsTest {
  private static final int TOPIC = 1;

  @ParameterizedTest
  @CsvSource({
    "50, 10, 9000, false, true, WAIT",
    "50, 45, 300, true, true, WAIT",
    "50, 45, 1000, true, false, WAIT",
    "50, 45, 1000, true, true, REFUSE",
    "50, 45, 1000, false, true, HURRY",
    "50, 45, 2600, false, false, HURRY",
    "50, 45, 2600, true, false, REFUSE",
    "500, 75, 1000, true, true, REFUSE",
    "500, 75, 9000, true, false, WAIT"
  })
  void onlyALongLockOrACrowdedApplicationEndsTheWaitOfItsOwnTopic(
      int pool, int waits, long millis, boolean isForTable, boolean isCrowded, Verdict verdict) {
    Wait wait = new Wait(0, isForTable, millis * MILLIS);
    LockWaits locks =
        new LockWaits(then -> then.accept(Collections.nCopies(waits, wait)), () -> pool, () -> 0);
    locks.update(pool, _ -> TOPIC);
    assertEquals(verdict, locks.judge(TOPIC, isCrowded));
    assertEquals(Verdict.WAIT, locks.judge(TOPIC + 1, isCrowded));
  }
}
