package tidemark.session.saves;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LowestLabelTest {
  private static final List<UUID> HISTORIES = List.of(new UUID(0, 1), new UUID(0, 2));

  private record Label(UUID history, long ts) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itIsExactInOneHistoryAndErrsLowInSeveral(int histories) {
    var random = new SplittableRandom(histories);
    var lowest = new LowestLabel();
    var queue = new ArrayDeque<Label>();
    for (int step = 0; step < 20_000; step++) {
      if (queue.isEmpty() || random.nextInt(100) < 47) {
        var label = new Label(HISTORIES.get(random.nextInt(histories)), random.nextInt(6));
        queue.add(label);
        lowest.onAdded(label.history, label.ts);
      } else {
        queue.remove();
        lowest.onOldestRemoved();
      }
      for (UUID asked : HISTORIES) {
        long exact =
            queue.stream()
                .mapToLong(label -> label.history.equals(asked) ? label.ts : 0)
                .min()
                .orElse(Long.MAX_VALUE);
        assertTrue(lowest.in(asked) <= exact, "at step " + step);
        if (histories == 1 || queue.isEmpty()) {
          assertEquals(exact, lowest.in(asked), "at step " + step);
        }
      }
    }
  }
}
