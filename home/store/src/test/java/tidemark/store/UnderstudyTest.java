package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class UnderstudyTest {
  private final Understudy understudy = new Understudy();

  @Test
  void aFollowerRehearsesOnceWhenItsServerHasBeenBusy() {
    assertEquals(0, turnsIn(100, Understudy.BUSY_COMMITS - 1, true));
    assertEquals(1, turnsIn(100, Understudy.BUSY_COMMITS, true));
  }

  @Test
  void itWaitsUntilItHasBeenInStepForAWhile() {
    assertEquals(0, turnsIn(100, Understudy.BUSY_COMMITS, false));
    assertEquals(0, turnsIn(Understudy.SETTLED_PERIODS - 1, Understudy.BUSY_COMMITS, true));
    assertEquals(1, turnsIn(1, Understudy.BUSY_COMMITS, true));
  }

  private int turnsIn(int periods, long appliedCommits, boolean isInStep) {
    int turns = 0;
    for (int i = 0; i < periods; i++) {
      turns += understudy.takeTurn(appliedCommits, isInStep) ? 1 : 0;
    }
    return turns;
  }
}
