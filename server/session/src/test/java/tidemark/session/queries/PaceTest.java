package tidemark.session.queries;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.sql.Call;
import tidemark.sql.Shape;

class PaceTest {
  private static final Shape SLOW = new Shape("SELECT * FROM item LIMIT 2000", List.of());

  private final Pace pace = new Pace();

  @Test
  void aShapeGetsAsLongAsATripTakesBeforeItIsGivenUp() {
    runOut(pace.patienceNanos(0), 0);
    assertEquals(Pace.BRIEF_NANOS, pace.patienceNanos(1));
    assertTrue(pace.isHopeless(SLOW, new byte[] {1}, 1));
    assertFalse(pace.isHopeless(SLOW, new byte[] {2}, 1));
    pace.onTrip(400 * MILLIS);
    assertEquals(400 * MILLIS, pace.patienceNanos(2));
    runOut(400 * MILLIS, 3);
    assertEquals(Pace.BRIEF_NANOS, pace.patienceNanos(4));
  }

  @Test
  void aTextWithAnotherLiteralStillGetsItsBriefTry() {
    runOut(pace.patienceNanos(0), 0);
    assertFalse(
        pace.isHopeless(new Shape("SELECT * FROM item LIMIT 3", List.of()), new byte[] {1}, 1));
  }

  @Test
  void aShapeThatStaysSlowIsTriedAgainLessAndLessOften() {
    int wholeTries = 0;
    for (long now = 0; now < 300 * SECONDS; now += 100 * MILLIS) {
      long patience = pace.patienceNanos(now);
      wholeTries += patience == Pace.BRIEF_NANOS ? 0 : 1;
      runOut(patience, now);
      pace.onTrip(20 * MILLIS);
    }
    assertEquals(10, wholeTries);
  }

  @Test
  void aQueryOfSecondsIsNotTriedAtEveryCall() {
    pace.onTrip(5 * SECONDS);
    runOut(pace.patienceNanos(0), 5 * SECONDS);
    for (long now = 10 * SECONDS; now < 60 * SECONDS; now += 5 * SECONDS) {
      assertEquals(Pace.BRIEF_NANOS, pace.patienceNanos(now));
    }
    assertEquals(5 * SECONDS, pace.patienceNanos(90 * SECONDS));
  }

  @Test
  void aQueryOfSecondsThatIsSeldomCalledIsNotTriedAtEveryCall() {
    int wholeTries = 0;
    for (long now = 0; now < 30_000 * SECONDS; now += 300 * SECONDS) {
      long patience = pace.patienceNanos(now);
      wholeTries += patience == Pace.BRIEF_NANOS ? 0 : 1;
      runOut(patience, now);
      pace.onTrip(150 * MILLIS);
    }
    assertEquals(4, wholeTries);
  }

  private void runOut(long patienceNanos, long nowNanos) {
    pace.onTooSlow(new Call(SLOW, new byte[] {1}, "UTC", 0, patienceNanos), nowNanos);
  }
}
