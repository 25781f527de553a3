package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private final ArrayDeque<Runnable> own = new ArrayDeque<>();
  private final ArrayDeque<Runnable> target = new ArrayDeque<>();
  private final Gathering gathering = new Gathering(own::add, target::add);
  private final List<Integer> done = new ArrayList<>();

  @Test
  void aTurnsTasksCrossAsOneAndInOrder() {
    gathering.execute(() -> done.add(1));
    gathering.execute(() -> done.add(2));
    own.remove().run();
    gathering.execute(() -> done.add(3));
    target.remove().run();
    assertEquals(List.of(1, 2), done);
    own.remove().run();
    target.remove().run();
    assertEquals(List.of(1, 2, 3), done);
    assertEquals(0, own.size() + target.size());
  }

  @Test
  void tasksAfterOneThatThrowsStillRun() {
    gathering.execute(
        () -> {
          throw new IllegalStateException();
        });
    gathering.execute(() -> done.add(1));
    own.remove().run();
    assertThrows(IllegalStateException.class, target.remove()::run);
    target.remove().run();
    assertEquals(List.of(1), done);
  }
}
