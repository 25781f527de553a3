package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RehearsalCueTest {
  private final RehearsalCue cue = new RehearsalCue();

  @Test
  void aFollowerKeepsRehearsingOnceItsServerHasBeenBusy() {
    assertEquals(0, turnsIn(100, RehearsalCue.BUSY_COMMITS - 1, true));
    assertEquals(100, turnsIn(100, RehearsalCue.BUSY_COMMITS, true));
  }

  @Test
  void whatAFollowerHasKeptOutlastsAChangeOfLeaderButNotALongerAbsence() {
    turnsIn(100, RehearsalCue.BUSY_COMMITS, true);
    assertEquals(RehearsalCue.Turn.WAIT, cue.next(RehearsalCue.BUSY_COMMITS, false));
    assertEquals(RehearsalCue.Turn.END, cue.next(RehearsalCue.BUSY_COMMITS, false));
    assertEquals(0, turnsIn(RehearsalCue.SETTLED_PERIODS - 1, RehearsalCue.BUSY_COMMITS, true));
  }

  @Test
  void aFollowerRehearsesOnlyOnceItHasBeenInStepForAWhile() {
    assertEquals(0, turnsIn(100, RehearsalCue.BUSY_COMMITS, false));
    assertEquals(0, turnsIn(RehearsalCue.SETTLED_PERIODS - 1, RehearsalCue.BUSY_COMMITS, true));
    assertEquals(1, turnsIn(1, RehearsalCue.BUSY_COMMITS, true));
  }

  private int turnsIn(int periods, long appliedCommits, boolean isInStep) {
    int turns = 0;
    for (int i = 0; i < periods; i++) {
      turns += cue.next(appliedCommits, isInStep) == RehearsalCue.Turn.REHEARSE ? 1 : 0;
    }
    return turns;
  }
}
