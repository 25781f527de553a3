package tidemark.pool;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.testkit.World;

class SealWaitTest {
  private final World world = new World(1);
  private final List<Long> released = new ArrayList<>();
  private long closedTs = 10;
  private long lagNanos;
  private final SealWait wait =
      new SealWait(world.start("db-1", "home"), () -> closedTs, () -> lagNanos);

  private boolean await(long token) {
    return wait.tryToAwait(token, () -> released.add(token));
  }

  @Test
  void anAnswerLeavesWithItsSealOrAtItsDeadline() {
    assertTrue(await(11));
    assertTrue(await(12));
    world.runFor(100 * MILLIS);
    assertEquals(List.of(), released);
    closedTs = 11;
    world.runFor(2 * MILLIS);
    assertEquals(List.of(11L), released);
    world.runFor(400 * MILLIS);
    assertEquals(List.of(11L, 12L), released);
  }

  @Test
  void nothingWaitsForAMirrorThatIsFarBehind() {
    lagNanos = SECONDS;
    assertFalse(await(11));
    world.runFor(SECONDS);
    assertEquals(List.of(), released);
  }
}
