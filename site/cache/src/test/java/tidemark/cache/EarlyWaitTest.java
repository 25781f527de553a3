package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.testkit.World;

class EarlyWaitTest {
  private final World world = new World(1);
  private final List<String> woken = new ArrayList<>();
  private long reachedTs = 100;
  private final EarlyWait wait = new EarlyWait(world.start("eu-1", "eu"), () -> reachedTs);

  @Test
  void theThreadThatBringsNewsWakesEachWaiterOnceWithoutTheNodesThread() {
    wait.awaitBeyond(100, () -> woken.add("near"));
    wait.awaitBeyond(110, () -> woken.add("far"));
    assertEquals(List.of(), woken);

    reachedTs = 110;
    wait.onNews();
    wait.onNews();
    assertEquals(List.of("near"), woken);
  }

  @Test
  void newsThatCameJustBeforeTheWaiterWakesItAtOnce() {
    wait.awaitBeyond(99, () -> woken.add("late"));
    assertEquals(List.of("late"), woken);
  }

  @Test
  void aWaiterIsWokenWithoutNewsEachTimeThatItWaits() {
    wait.awaitBeyond(100, () -> wait.awaitBeyond(100, () -> woken.add("again")));
    world.runFor(15 * Scheduler.MILLIS);
    assertEquals(List.of(), woken);

    world.runFor(10 * Scheduler.MILLIS);
    assertEquals(List.of("again"), woken);
  }
}
