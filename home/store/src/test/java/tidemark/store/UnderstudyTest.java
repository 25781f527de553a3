package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class UnderstudyTest {
  private final Understudy understudy = new Understudy();
  private long commits;

  @Test
  void aFollowerRehearsesOnceForEachBusyRunOfAServer() {
    assertEquals(0, turnsIn(40, "first", 1_000, true));
    assertEquals(1, turnsIn(200, "first", 1_000, true));
    assertEquals(0, turnsIn(200, "", 1_000, true));
    assertEquals(0, turnsIn(200, "first", 1_000, true));
    assertEquals(0, turnsIn(40, "second", 1_000, true));
    assertEquals(1, turnsIn(200, "second", 1_000, true));
  }

  @Test
  void itWaitsUntilItHasBeenInStepWithThatRunForAWhile() {
    int busy = Understudy.BUSY_COMMITS;
    assertEquals(0, turnsIn(20, "first", busy, false));
    assertEquals(0, turnsIn(Understudy.SETTLED_PERIODS - 1, "first", busy, true));
    assertEquals(1, turnsIn(1, "first", busy, true));
    assertEquals(0, turnsIn(Understudy.SETTLED_PERIODS, "second", busy, true));
    assertEquals(1, turnsIn(1, "second", busy, true));
  }

  private int turnsIn(int periods, String server, int commitsInEach, boolean isInStep) {
    int turns = 0;
    for (int i = 0; i < periods; i++) {
      commits += commitsInEach;
      turns += understudy.takeTurn(server, commits, isInStep) ? 1 : 0;
    }
    return turns;
  }
}
